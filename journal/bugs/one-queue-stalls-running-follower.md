# A queue at one partition stalls a running follower

## Who found it

A tester of the follower's fixes, a model.

## How it showed

One partition had a queue of 1 s and a `VACUUM FULL`, and nothing of any table applied for 30 s. Release 0.5.0 goes on.

## Cause

`CatalogWatch` reads through `Locks.retrying`, which never waits for its turn.

## Fix

`Lookups` asks each question that locks a table: about a rewritten partition, a new one, or an edge's row. It first tries the main connection without waiting. If that meets a lock, it opens another connection, and takes its locks as a copy does, so it waits for its turn while it holds none. The main connection can't wait so long, since it must answer pings.

**A part is still a known issue.** A partition that the user may read only through its table can't be locked first, so a long queue there still stalls the follower.

## Test

`FollowLocksTest`: `itGetsItsTurnAtAPartitionThatWasVacuumed`, `itGetsItsTurnAtANewPartition` and `itGetsItsTurnToAskAboutAnEdge`.

`testing/known-issues/connectors/queue-at-unnamed-partition-stalls-follower.js` shows what is left.

## Cost

A question that meets a lock takes a new connection. If it is about an edge, or about a partition that can't be locked by itself, it then needs all the partitions of its table, where it may have needed one.
