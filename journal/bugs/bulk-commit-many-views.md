# A bulk commit that concerned many views killed the node

## Who found it
The tester of staying up, a model.

## How it showed
One commit changed 10,000 vertices, each of which concerned 16,000 views. The node ran out of a 1 GiB heap.

## Cause
The router listed each pair of a view and a change, for 8,192 changes at once. Nothing could be merged, since the vertices differed.

## Fix
The pairs come in slices. A view that has no room for its changes starts over, and the router then leaves its watches out.

## Test
`FloodTest.viewsThatABulkCommitFloodsStartOverAndOthersAreLeftAlone`, and `everyPushEqualsTheOracleWhateverIsMergedOrFlooded`.

## Cost
The first fix started every view on the key over, which caused new bugs: see [routing.md](../routing.md#what-the-first-bounds-broke).
Under a steady overload of this kind, an unrelated console waited longer than before: see [routing.md](../routing.md#bounds).
