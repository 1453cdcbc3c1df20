# Reads that failed for a moment made a node delete its data

## Who found it

A tester of the fixes to storage, a model.

## How it showed

An only voter that started while reads gave `EIO` founded a new cluster and deleted its log. A replica deleted its checkpoint after one failed read.

## Cause

This came with [the fix for bad sectors](bad-sector-stops-every-start.md), and was never released. A failed read counted as damage, and several small files count as absent when damaged, so a folder in which nothing could be read passed for an empty one. We had checked that a voter drops nothing before it is admitted, and missed that an empty one is admitted at once.

## Fix

A failed read is an error of its own. Only checkpoints, the log and blocks turn it into damage. A page after the log's last entry that can't be read is damage too, whatever the recorded end says. The first fix also took blocks of a later format for torn ones, and those are refused again. A replica's start deletes no checkpoint, since its next one replaces them all.

## Test

`BadSectorTest.aFolderWhoseIdentityCannotBeReadIsNotTakenForAnEmptyOne` and `ReplicaFilesTest`. `SegmentLogTest.aPageThatCannotBeReadAfterTheLastEntryMayHaveHeldMore` has the page after the last entry.

## Cost

An only voter with a bad sector in the unused part of its log stays down until `recover`.
