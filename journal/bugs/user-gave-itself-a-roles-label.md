# A user gave itself an admin's label

## Who found it

The tester of policies on writes, guards and constraints, a model, in release 0.11.1.

## How it showed

Users could edit themselves unless they were admins, and admins could edit anyone. `SET u:Admin` on one's own vertex passed. So did a sign-up as an admin, if the condition found the caller as `(:Admin)`, and a change of a property that the condition read through a variable equal to `this`.

## Cause

The earlier graph was tested with the vertex's new properties but its old labels. A condition counted as circular only if it named its own label. And one operand of the `OR` held before the change, and the other after it.

## Fix

The tested element has its new labels too. Cycles are found among the labels that the written vertices really have. If a change alters what a condition reads, some operand of each `OR` must hold on both sides of it. See [the order of a commit's writes](../order-of-writes.md).

## Test

`RandomRightsTest`, and `SelfGrantsTest.aUserDoesNotPromoteItself`.

## Cost

An admin can't demote itself under a condition that reads its role only through a pattern. It can if the condition reads `this`.
