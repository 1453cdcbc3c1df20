# Short locks starved a copy, or made it start again

## Who found it
The tester of [the fix for an aborted migration](first-copy-gets-a-migration-aborted.md), a model. Only 0.9.2 had this.

## How it showed
With a lock of 15 ms on a table's large values every 300 ms, a copy of 2.5 million rows never ended. One such lock lost the whole copy while `CREATE INDEX CONCURRENTLY` waited for it. So did any lock on the catalog as the copy began.

## Cause
A second read began at the first row, and fetched the large values again, so it could meet the next lock before it got further.
The copy gave up if any session waited for it. And only its reads of tables were repeated.

## Fix
A read also fetches each row's partition and place, and goes on after the last one that it gave. PostgreSQL doesn't promise that order, so a count checks a read that was interrupted. Only tries that get no further count towards the limit of 200.
It gives way only to a session that waits for it, directly or not, and has or wants an exclusive lock on large values or on the catalog. Every query within a reading transaction is now repeated in the same way.
It still waits only 1 ms for a lock.

## Test
`FollowLinkTest`: `aCopyDoesNotReadAgainTheRowsBeforeALock`, `aCopyOutlastsALockWhileAnUnrelatedSessionWaitsForIt` and `aCopyOutlastsALockOnTheCatalog`. Under the tester's locks, the 2.5 million rows took 12 s in one run.

## Cost
Each row brings some 20 bytes more, and the reading transaction uses no parallel workers. Neither was measured. In a partitioned table, PostgreSQL scans the earlier rows again after each lock, though it fetches no large value for them.
A lock of over 150 ms on a part of the catalog that the look for such sessions needs, such as `pg_class`, still makes the copy start again.
