# Partitions that are locked in one statement abort a migration

## Who found it

A tester of the follower's fixes, a model.

## How it showed

The follower's user could read three partitions only through their parent. Two were busy for a moment, a migration held the third, and PostgreSQL aborted the migration. Release 0.5.0 does so too.

## Cause

One statement locks all partitions, and `lock_timeout` applies to each anew. The [redesign of the locks](awaited-lock-aborts-migration.md) raised it from 100 ms to 500 ms.

## Fix

A step that takes several locks also has a `statement_timeout`, whose error counts as a busy table. That covers the indexes of partitions too.

The running follower made the same mistake when it looked for an old row of a rewritten partition, at a new partition's size, or for an edge's row. Those queries [now take their locks as a copy does](one-queue-stalls-running-follower.md).

## Test

`FollowLocksTest`: `whileItLocksPartitionsThatItMayNotName` and `whileItLooksAtAPartitionThatItMayNotName`.

## Cost

The queues at all such partitions of a table must together take under half of `deadlock_timeout`, or the follower tries again. Before, each could take that long.
