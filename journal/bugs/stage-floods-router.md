# A legal staged commit killed every node on which anything was watched

## Who found it
The second tester of the live engine, a model.

## How it showed
A stage of 4.5 million new vertices was acknowledged, and a node with one unrelated view then ran out of a heap of 640 MiB.

## Cause
Routing first listed every change of the batch as an object.

## Fix
The list is made in pieces of 65,536 changes, each of which is routed before the next is made. No view has to start over for it.

## Test
`RouterTest.aLargeCommitIsListedInPiecesAndAHubIsRelayedInSlices`.

## Cost
A merged batch merges only within a piece. Not measured.
