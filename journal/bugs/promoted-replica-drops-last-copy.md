# A replica that became a voter deleted the last copy of lost commits

## Who found it

The tester of release 0.7.0, a model.

## How it showed

An only voter was put back to a snapshot, and the replica with the last copy of 50 commits was made a voter. `recover` then found none of them.

## Cause

`RaftDisk.repair` deleted a replica's checkpoints as files that a voter can't use.

## Fix

It keeps them first, with the blocks, in `before-voting-N`. [Keeping histories](../keeping-histories.md) has the design.

## Test

`KeptFilesTest.aReplicaThatBecomesAVoterKeepsItsHistory`.

## Cost

The disk space of the kept files.
