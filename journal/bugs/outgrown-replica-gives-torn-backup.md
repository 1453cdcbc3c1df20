# A replica that stopped in a block gave a torn backup

## Who found it

A tester of the fixes to replication, a model.

## How it showed

A backup that waited for a replica which then outgrew its memory restored as revision 153, and held commits 154 to 173.

## Cause

This came with [stopping in the middle of a commit](one-commit-outgrows-replica.md), and was never released. The block's earlier commits stayed in the cells, and a checkpoint paired them with the last whole revision.

## Fix

A graph whose replay has stopped part of the way, for any reason, gives no checkpoint. That covers backups, copies and its own files.

## Test

`CommitTest.aReplicaThatStoppedInABlockGivesNoCheckpoint`

## Cost

Such a backup gets `unavailable`.
