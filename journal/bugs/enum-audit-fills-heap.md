# Two new values of an enum ran the follower out of heap

## Who found it

A tester of the repairs to the follower, a model.

## How it showed

With a backlog of two million rows and 128 MiB of heap, it died at each start. Release 0.4.0 caught up.

## Cause

Any two new values called for an audit, which holds every key of the backlog.

## Fix

[Enums need no audit](enum-renamed-under-open-transaction.md) now. A column needs one only if its entry has two earlier versions, since lending a name and taking it back takes two changes. The audits that remain, of such a column or of a rewritten partition, still hold the keys of their tables.

## Test

`FollowSchemaTest.ordinaryMigrationsNeedNoAudit`

## Cost

One pass over `pg_attribute` for a column that would have been audited, if that catalog has at most 32 MiB. Not measured.
