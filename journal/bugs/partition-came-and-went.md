# Revisions within a backlog could be states that PostgreSQL never had

## Who found it

The model that was fixing the follower.

## How it showed

A filled table was attached, over 32 MiB of rows were written, and it was detached again. A revision between the two steps lacked its rows. The same went for a lent column name or an unlogged change that a later write covered up.

## Cause

The catalog and an audit show only the present. The follower passed over the states between by applying its backlog at one revision, but only up to 32 MiB, and only at a start.

## Fix

When there is a doubt, a batch must reach the present, or the follower stops. An audit keeps that position in the bookmark, so it outlasts a restart.

A partition that has left does leave a trace. Its entry in `pg_inherits` stays for as long as the slot may need it, and an index scan passes it. `Departures` takes the entries that a scan passed, less those that it returned, before each commit. An entry that is not committed yet counts too, so the count may not rise while a migration has the table locked. A partition that came and went can be missed for that time.

| Not chosen | Why |
| --- | --- |
| Always one revision for a backlog | Ordinary catching up would make revisions of a million rows, or stop |
| The cumulative count of deletes in `pg_inherits` | It is late, is lost in a crash, and counts other tables |
| Look for a table that seems to have been detached | It may have been dropped |

Two forms escaped this, and have their own entries: `departure-offset-by-older-one.md`, and `unlogged-change-wholly-overwritten.md`. If the backlog writes every row of a rewritten partition, the rows don't tell an unlogged spell from a `VACUUM FULL` or a `TRUNCATE`. Doubting all of those would stop the follower at an ordinary reload of a large table.

## Test

`FollowDoubtsTest`

## Cost

One more query for each commit if a table is partitioned; not measured. A backlog in doubt stops the follower if it passes a stage's limits or a third of the heap. The bookmark may have two more properties, `departures` and `whole`, which earlier releases ignore.
