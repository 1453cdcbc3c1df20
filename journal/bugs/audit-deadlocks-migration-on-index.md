# The follower still made PostgreSQL abort migrations

## Who found it

A tester of the repairs to the follower, a model.

## How it showed

A migration that reindexed a table, or locked a partition, and then altered another got `deadlock detected`.

## Cause

Only the audit's `LOCK` had a timeout. Its queries, the read of the catalog, the default mapping, the publication and the first copy all waited for one lock while they held another.

## Fix

Every ordinary session has a lock timeout of a tenth of `deadlock_timeout`, and `Locks` repeats what it ends. A copy or an audit takes its indexes at the start too, so that it doesn't begin to wait just as a migration looks for a deadlock.

A short wait never makes an automatic vacuum give way, which could hold up the publication for hours. So between tries the follower waits for each table alone, with no timeout.

## Test

`FollowLocksTest`. It replaces a test that passed without its fix. `FollowLinkTest.aCancelAndALockAreWaitedOut` looked for one wait of a second, and now looks for two waits a second apart.

## Cost

While it waits, PostgreSQL logs about four lock timeouts a second. A `REINDEX` waits for the whole first copy, where it waited only once its table had been read. Speed was not measured.
