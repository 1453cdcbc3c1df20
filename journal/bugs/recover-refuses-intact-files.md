# One damaged file made `recover` keep nothing

## Who found it

The tester of the operator's commands, a model.

## How it showed

A wrong byte in a replica's newest increment, or in a voter's `identity`, made it refuse the folder.

## Cause

It fell back to older checkpoints only for a voter, and wanted the old cluster's id.

## Fix

It takes the newest intact checkpoint of either kind, and needs no id. A replica that starts does the same, where it used to delete every
checkpoint.

## Test

`RecoveryTest.aDamagedIncrementLeavesTheCheckpointBeforeIt`, and `aVotersLogNeedsNoIdentity`.

## Cost

None.
