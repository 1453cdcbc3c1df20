# An upgraded follower could not start in a full graph

## Who found it

The tester of the fixes to the follower and the import, a model.

## How it showed

The follower stopped with `graph_full` before it reached the deletes that would have made room. Release 0.9.0 applied them.

## Cause

After its audit, it added the counts of rows to its bookmark in a commit of their own.

## Fix

If the graph is too full for that commit, the findings of any audit stay in memory, and go with the first batch. A follower that is killed before then audits again.

The allowance that imports have was no better way. It needs upgraded nodes, and covers neither a large schema nor a graph that is far past its limit.

## Test

`FollowLargeTest.aCopyOfAnEarlierReleaseTakesDeletesInAFullGraph`.

## Cost

The first batch must free as many bytes as the bookmark gains.
