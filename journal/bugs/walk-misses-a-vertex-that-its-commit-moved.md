# A walk missed a vertex that its own commit had moved

## Who found it

`RacingLeadersTest`, shrunk, once settling had been rewritten and so took other paths. Release 0.8.0 has the bug too.

## How it showed

One commit gave a job the earliest `due`. The next set that job's `state` to `open`, and then took the open job with the earliest `due`. It took another job, if the first commit had yet to apply.

## Cause

The index is by `state` and `due`. The walk passed the job by, at its old `due`, and so read none of its keys. The first commit's put was judged by the `state` in the graph, which left it outside the walk's span.

## Fix

A walk of an index with several fields reads those fields of every vertex of that label that its commit has put.

## Test

`WalksTest.aWalkSeesWhereAPendingCommitHasMovedAVertexThatItsOwnCommitBringsIntoTheGroup`, which fails on 0.8.0.

## Cost

A few more keys for such commits.
