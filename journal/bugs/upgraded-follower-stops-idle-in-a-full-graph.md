# An upgraded follower with no backlog stopped in a full graph

## Who found it

The tester of the second fixes to the follower, a model. No release had it.

## How it showed

The follower said that it was ready, and ended with `graph_full`. Later deletes waited for a restart.

## Cause

An audit's findings [go with the first batch](upgraded-follower-stops-in-a-full-graph.md). With no backlog, that batch held only the audit's heartbeat, and made no room.

## Fix

If the graph is too full for an empty batch with findings, the follower goes on, and keeps them for the next batch.
It still tries such batches, so that PostgreSQL can drop its log once something else has made room.

## Test

`FollowLargeTest.aCopyOfAnEarlierReleaseWaitsForDeletesInAFullGraph`.

## Cost

Until the findings fit, the bookmark doesn't move, and PostgreSQL keeps its log from there.
