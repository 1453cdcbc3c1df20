# An empty voter could not follow a log with an accepted duplicate

## Who found it
It was an untried lead of a tester, a model. The fixer of upgrades, a model, reproduced it.

## How it showed
Three voters had [accepted a duplicate](index-lacked-an-edge.md) under 0.9.0, and kept it through their upgrade. One was then started on an empty folder. It refused that commit, and so had another history than the others.

## Cause
Only a voter's own witness says that the commit was accepted. The leader sent the log, which doesn't.

## Fix
A voter that has found such a commit writes a checkpoint at once, and drops the log before it. A voter that lags then gets the checkpoint.
The files of that log can outlast a restart. So at each start, a voter with a unique constraint on edges drops the entries of level 8 that its checkpoint covers.

## Test
`OverlookedDuplicatesTest.aVoterWithNoWitnessOfThemGetsThemFromTheOthers`, which failed before the fix.

## Cost
After an upgrade from 0.9.0, a voter that is behind its leader's last checkpoint may copy the graph where the log would have done.
