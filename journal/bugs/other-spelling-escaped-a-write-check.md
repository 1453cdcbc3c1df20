# Another spelling escaped the check of a write

## Who found it

The tester of the order of writes, a model.

## How it showed

An editor made itself an admin if the condition chose by a `CASE`, a `UNION` or a negated `AND`, or read the caller as the end of a found edge. Rows were handed over with a team if the path stood under two negations, or the claim came through a variable.
Release 0.11.1 has all of these.

## Cause

The checks knew only `OR` for a choice, and only a test that named both a vertex and a claim outside every `NOT`.

## Fix

All those forms are choices now. Negations are counted, and variables are replaced by their values. `startNode` and `endNode` read stored values.

## Test

`SelfGrantsTest`.

## Cost

An admin can't step down from one branch of such a choice to another, unless the choice is a list of constants for one value.
