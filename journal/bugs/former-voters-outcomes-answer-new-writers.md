# After a recovery, new writers got the outcomes of old commits

## Who found it

The tester of the fixes to `recover`, a model. It was never released.

## How it showed

A voter became a replica, ran for over a day, and was then recovered. Ten new commits were acknowledged, and none applied.

## Cause

Replicas had begun to age and free the names of writers, but kept the outcomes from the time as a voter. New names got those cells.

## Fix

A graph that follows a block forgets all its outcomes first.

## Test

`ReplicaWritersTest.aFormerVotersOutcomesAreNotGivenToLaterWriters`.

## Cost

None.
