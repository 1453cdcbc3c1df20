# The audit of a large table started again for ever

## Who found it

The tester of a fix to the follower, a model.

## How it showed

After `VACUUM FULL` of an empty partition of a table with 15 million rows, the follower applied nothing, and said that the cluster was unavailable.

## Cause

The audit counts the table's rows in the graph with one read, which outlasted the client's timeout. That counts as a passing failure, so the audit began again.

## Fix

That read goes through a second client, whose timeout is an hour. Counting in pages was rejected: listing a label makes the node build an index, and a page of hubs is still unbounded.

## Test

`FollowLargeTest.theCountOfATableMayOutlastTheTimeout`.

## Cost

A second connection to the cluster. The follower still applies nothing while it counts, and if the cluster is away just then, it waits without a note.
