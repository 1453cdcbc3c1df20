# Waits in another database starve the follower's copy

## Who found it

A tester of the follower's fixes, a model.

## How it showed

Two tables had queues of 60 ms, and sessions of another database waited 1.2 s for an advisory lock. The follower never copied. Release 0.5.0 copies in 5 s.

## Cause

`Locks` takes every waiter of the server for one whose deadlock check it could trip, and so never waits for a second lock.

## Fix

A waiter of another database counts only while some wait spans two databases, as one for a role's entry can. A deadlock through both it and the follower takes two such waits, one in each direction, and both would have to begin within the follower's half second.

**Waiters of the follower's own database still count, and that is still a known issue.** Counting only those that the follower blocks was not chosen. While the follower waits, the session ahead of such a waiter can ask for a table that the follower holds, and the waiter's look then finds a deadlock.

## Test

`FollowLocksTest.waitsInAnotherDatabaseDoNotKeepItFromASecondLock`. No test has a wait that spans two databases.

`testing/known-issues/connectors/waits-in-its-database-starve-follower.js` shows what is left.

## Cost

Each wait for a further lock also reads the list of sessions.
