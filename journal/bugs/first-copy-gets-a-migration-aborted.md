# A first copy got a migration aborted

## Who found it
A tester of the connectors, a model.

## How it showed
A migration rebuilt the index of one table's large values, and then queued behind the copy at another table. PostgreSQL aborted it as a deadlock.

## Cause
The lock on large values can't be taken in advance, and the copy waited 100 ms for it, so as not to be lost to a vacuum. The migration's look for a deadlock fell in that time.

## Fix
A copy or an audit now waits 1 ms, like every other statement that has no `NOWAIT`. A look can still fall in that millisecond.
To outlast a vacuum it goes back to a savepoint and reads the table again, passing over the rows that it has given. A checksum shows that those are the same, and otherwise the whole copy starts again. It lets go of all once it holds up another session, or after 200 tries.
Asking how long no session will look, as the other waits do, is of no use here: the answer is stale long before a large table has been read.

## Test
`FollowLinkTest.aCopyGoesOnAfterALockOnLargeValues` shows the second read. The abort itself takes a timing that no reliable test has. So `aCopyDoesNotWaitForLargeValuesAndGivesWayToAMigrationThatHasThem` looks in PostgreSQL's log for one read that failed without a wait, and fails with a wait of 100 ms.

## Cost
Each such lock makes PostgreSQL read the table again up to that row, and log an error.

## What the fix broke

Its tester, a model, found that recurring short locks now starve a copy, and that one lock restarts it while any session waits for it. [Both were fixed later](short-locks-starve-a-copy.md).
