# `restore --data` deleted the log of a folder whose `identity` was damaged

## Who found it

The tester of the operator's tools, a model.

## How it showed

A voter had 21 revisions, no checkpoint yet, and a wrong byte in `identity`. `recover` kept all 21. `restore --data` took the folder for
empty, deleted the log, and exited with 0.

## Cause

A folder counted as used only if `identity` or an intact checkpoint named its cluster.

## Fix

A folder is also refused if it has a segment of a log, a file of blocks or a checkpoint, readable or not. The folder of a voter that has
only waited for others has none of these, and is still taken. A restore that was cut short drops its own files before the check, so it
can still be run again.

## Test

`RecoveryTest.aRestoreRefusesDataThatNamesNoCluster` and `aRestoreTakesTheFolderOfAVoterThatHasOnlyWaited`.

## Cost

None.
