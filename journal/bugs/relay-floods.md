# One commit that made a hub killed every node with a view

## Who found it
The tester of the live engine, a model.

## How it showed
One commit moved 20,000 loads to one bay, and added to the bay's counter for each. Every node with one small view of a load's bay ran out of a 1 GiB heap.

## Cause
A write to the bay was reported along each of its edges, for each of the 20,000 writes. The router kept the events of 8,192 changes at once.

## Fix
All that one revision does to a vertex or an edge is now one change. The router makes its events in slices, which are handed out before the next are made.
[routing.md](../routing.md#bounds) has the whole design.

## Test
`FloodTest.manyWritesOfOneCommitToAVertexAreOneChange`, and `RouterTest.aLargeCommitIsListedInPiecesAndAHubIsRelayedInSlices`.

## Cost
One look-up in a hash table for each change. Not measured.
