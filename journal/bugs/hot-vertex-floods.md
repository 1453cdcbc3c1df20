# One commit to a vertex that 40,000 views watch killed the node

## Who found it
The tester of the live engine, a model.

## How it showed
One commit added 10,000 loads, and 1 to their depot's counter for each. The node ran out of a 1 GiB heap.

## Cause
The router listed every view for every write before it handed any out. Each view could also keep 256 waiting changes, whatever the node's total was.

## Fix
The writes of one revision are one change, and those of many revisions are merged once they have reached too many views. Small inboxes now count against a limit too.

## Test
`FloodTest.manyWritesOfOneCommitToAVertexAreOneChange` and `manyCommitsToAPopularVertexAreMerged`. No unit test shows the limit on small inboxes.

## Cost
Batches are merged sooner. [routing.md](../routing.md#bounds) has one run under steady writes.
