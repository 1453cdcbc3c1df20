# A new partition was changed while it was detached

## Who found it

The tester of the clients and connectors, a model.

## How it showed

One transaction made a partition, filled it, detached it, updated it and attached it again. The graph kept the old values.

## Cause

It looked like a new partition, whose rows are only counted.

## Fix

The first attachment leaves [an unseen entry](partition-came-and-went.md) in `pg_inherits`, and that stops the follower, as any detach does. Comparing the rows of each new partition would have held the keys of an ordinary backlog in memory.

## Test

`FollowPartitionsTest.aNewPartitionThatWasDetachedForATimeStopsIt`

## Cost

One query for each new partition that has rows. It needs `track_counts`.
