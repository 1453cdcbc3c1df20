# A write read the rows that its own patch revealed

## Who found it

The tester of the policies, a model, before the release of 0.10.0.

## How it showed

A user saw the invoices of its own firm, and was not allowed to change that firm. A named write patched the user and then read invoices.
A console patched in another firm. The commit was refused, but its error told whether a hidden sum was above a parameter. A write that undid the patch returned the sum.

## Cause

A statement tested `visible` in the graph with the commit's changes so far, and `writable` was tested only at the commit's end.

## Fix

In a statement, each policy that reads other elements gets one more test: if the element had that label or type before the commit, the policy must have held there too.
The test does nothing until the commit's first change. A policy on the element's own properties gets none, since a statement can't change what it doesn't see, so plans by a key are as they were.
A write that joins a team therefore can't read that team's hidden rows in the same commit.

The other option was to test `writable` before each later read. A new vertex often fails that until a later clause links it to its owner.
Exempting new elements would have left the hole open, because a new grant reveals as much as a patch does.

## What stays

A constant change, such as `put`, may name a hidden element and give it properties that its policy allows. Later statements then see it.
A plan still follows the changed graph to the elements that the new test rejects, so its work tells how many those are. Where the pattern doesn't mention `this` and the rest of the policy is a key, the plan may find them by the caller's filter.
[A later fix](constant-change-revealed-a-row.md) left only the count.

## Test

`WritePoliciesTest.aCommitSeesNothingStoredByItsOwnChanges`, and `RandomWritePoliciesTest.aStatementSeesNothingStoredThatWasHiddenBeforeItsCommit`.
