# A vacuum ended an idle follower in a full graph

## Who found it
It was a known issue of release 0.9.1.

## How it showed
After a `VACUUM FULL`, the follower exited with `graph_full`.

## Cause
It wrote the table's new facts into its bookmark, in a batch with no deletes to make room.

## Fix
All such news wait for a later batch, as [an audit's findings](upgraded-follower-stops-idle-in-a-full-graph.md) do. It first waits for the batches in flight, so that a refusal of their rows is not passed over.

## Test
`FollowLargeTest.newsOfTheSchemaWaitForDeletesInAFullGraph`.

## Cost
Until there is room, PostgreSQL keeps its log from the bookmark on.
