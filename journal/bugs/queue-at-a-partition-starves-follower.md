# Short locks on a partition starve the follower

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

With three workers that lock one partition in turn, a start made no progress in 60 s. Release 0.5.0 took 6 s, but aborted migrations, which is worse.

## Cause

The follower waits its turn only at the parent table.

## Fix

It takes its turn at each partition that it may name, and the read of the catalog no longer locks partitions. The default mapping takes its locks as the copy does. [The design](awaited-lock-aborts-migration.md) has the rest.

## Test

`FollowLocksTest.itGetsItsTurnAtAPartitionThatIsNeverFree`

## Cost

A queue of over half of `deadlock_timeout` can still keep it waiting: at a second table, or at a partition that it may read only through its table. Its look-ups of single rows and of a new partition's size [have since been mended](one-queue-stalls-running-follower.md). `testing/known-issues/connectors/long-queues-at-two-tables-starve-follower.js` shows the first.
