# The follower can still get a migration aborted

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

A migration that queued behind the follower for one table, while it held another, got `deadlock detected`.

## Cause

Brief waits are safe only if nobody has queued behind the follower for long. Since it waits its turn for the first table, somebody can have.

## Fix

This, `queue-at-a-partition-starves-follower.md` and `autovacuum-starves-publication.md` have one design. A waiting session looks for a deadlock just once, and `pg_locks` says when it began to wait.

- With no lock held, the follower waits for one relation without a limit.
- With locks held, it first tries without waiting. It then waits only until the next session's look is near, and for half of `deadlock_timeout` at most, so that no later one looks either.
- The publication takes in one table in each transaction, and the read of the catalog locks none.

| Not chosen | Why |
| --- | --- |
| `NOWAIT` alone after the first lock | Two tables with queues of even the shortest locks would starve it |
| A thread that cancels a wait in time | A paused follower would get migrations aborted |

Some waits remain in which a look could fall. A statement that has no `NOWAIT` waits for 1 ms. One statement that meets several locks could wait for each, until [that was bounded](unnamed-partitions-abort-migration.md). And within a copy or an audit, a lock that can't be taken in advance was awaited for 100 ms, until [that got a migration aborted](first-copy-gets-a-migration-aborted.md).

## Test

`FollowLocksTest`: `aMigrationThatHasQueuedBehindThePublication` and `aMigrationThatHasQueuedBehindAnAudit`.

Two tests waited for the read of the catalog to meet a lock, which it no longer does. `whileItReadsTheCatalog` now requires a start while the partition stays locked, and `whileItLocksAPartition` has its old migration, against an audit. `FollowLinkTest.aCancelAndALockAreWaitedOut` now locks a table that the follower must audit.

## Cost

A copy or an audit takes a round trip for each partition; not measured. While it waits for a further lock, it holds up a migration of its other tables for up to half a second, where it was a tenth.
