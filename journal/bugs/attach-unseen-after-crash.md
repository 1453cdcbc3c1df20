# A filled partition passed for a new one after a crash

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

One transaction made, filled and attached a table, and PostgreSQL crashed. The rows never reached the graph.

## Cause

The follower told an attach from `PARTITION OF` by `cmin`, which recovery sets to 0.

## Fix

It no longer reads `cmin`. A new partition that has had rows must have as many as the stream gave it, which [an audit](partition-rows-unseen.md) counts.

## Test

`FollowPartitionsTest.aCrashHidesNoFilledPartition`.

## Cost

A count, and two new streams, for a partition that is filled before the follower sees it.
