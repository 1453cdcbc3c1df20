# A bulk commit that concerned many views killed the node

## Who found it
The tester of staying up, a model.

## How it showed
One commit changed 10,000 vertices, each of which concerned 16,000 views. The node ran out of a 1 GiB heap.

## Cause
The router listed each pair of a view and a change, for 8,192 changes at once. Nothing could be merged, since the vertices differed.

## Fix
The pairs come in slices. Past about four million of them in a batch, the views that watch the written properties on the costly key start over, and the router skips the rest of those events.

## Test
`FloodTest.viewsThatABulkCommitFloodsStartOverAndOthersAreLeftAlone`, and `everyPushEqualsTheOracleWhateverIsMergedOrFlooded`.

## Cost
A view on that key starts over even if its own conditions would have held every change back.
Under a steady overload of this kind, an unrelated console waited longer than before: see [routing.md](../routing.md#bounds).
