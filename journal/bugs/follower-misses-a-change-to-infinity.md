# The audit took 9999-12-31 for infinity

## Who found it

The tester of the connectors, a model. [An earlier entry](audit-passes-any-infinity.md) had left it open.

## How it showed

A date went from 9999-12-31 to `infinity` while its partition was unlogged. The follower compared the rows, and kept the old date.

## Cause

The audit accepted the stand-in of releases before 0.5.0 in every copy.

## Fix

It accepts only the present one. [Every older copy is compared once](follower-keeps-a-sharers-rows.md), so none goes on with the old stand-in.

## Test

`FollowPartitionsTest.infinityIsNoOtherDate`.

## Cost

A copy that still has a stand-in from before 0.5.0 needs `--recopy`.
