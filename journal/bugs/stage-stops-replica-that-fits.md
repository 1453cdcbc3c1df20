# One large stage stopped a replica whose graph fitted

## Who found it
A tester of the fixes to replication, a model.

## How it showed
A replica with as much memory as its voter left the feed as too small, on a stage of 24 MiB that only overwrote. No release had this bug.

## Cause
The fix of [small-replica-dies](small-replica-dies.md) added four times the block to the graph before it asked whether the graph was past the
replica's room.

## Fix
Only the graph as it is counts for that question. The block's size counts once the graph is past the room.

## Test
`ReplicaRoomTest.aLargeBlockDoesNotStopAReplicaWhoseGraphFits`.

## Cost
A single block that takes a graph from within a replica's room to past all of its memory still ends that replica, as in 0.4.0.
