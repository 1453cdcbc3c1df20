# A replica that was restarted with less memory ran out while it replayed its own blocks

## Who found it

The fixer of `one-commit-outgrows-replica`, a model, by looking for the same mistake elsewhere.

## How it showed

A replica took 400,000 documents, and was restarted under a `ulimit -d` that left room for its checkpoint, but not for the blocks after it.
It exited with an `OutOfMemoryError`. With still less room it stayed up and said that it was too small, as it should.

## Cause

Memory was watched while a checkpoint loaded and while blocks came from the feed, but not while they came from the replica's own files.

## Fix

`ReplicaFiles.load` replays under the same watch. If that stops it, the half-built graph is closed, and the files are kept.

## Test

`ReplicaFilesTest.aStartStopsInBlocksThatThereIsNoMemoryForAndKeepsThem`.

## Cost

Speed was not measured. A replica whose blocks take it into its margin of memory now stops at the start, as it would have on the feed.
