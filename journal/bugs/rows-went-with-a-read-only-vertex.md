# Rows went to another user with a read-only vertex

## Who found it

The tester of policies on writes, guards and constraints, a model, in release 0.11.1. The case was listed when [the guard against handovers](two-writes-handed-a-vertex-over.md) was written.

## How it showed

A console shared a read-only depot and deleted its own edge to it. The loads that followed the depot were then the other user's. With `TRUE` in the place of `true` as the type's condition, a writable vertex went too.

## Cause

Only the `writable` condition of the edge's own ends was tested. A type counted as open only if its text was `true`.

## Fix

`PolicyTails` cuts each pattern at every vertex between the row and a test of a claim. An end of a deleted or changed edge may not lose all those tails while it keeps another such edge. The `visible` condition of a label that is not freely writable counts too.
A type is open if its condition reads neither the edge nor a claim.

Testing the rows themselves would be exact, but to revoke a colleague's right would then cost as much as the depot has loads. Refusing every delete that leaves another edge would refuse that revocation.

## Test

`SelfGrantsTest`, and `RandomWritePoliciesTest`, whose oracle spells the tails out.

## Cost

To leave a read-only group takes a `writable` condition on the edge's type. A tail is found only if one test compares a claim with one element of the pattern, or with a list that the pattern yields.
