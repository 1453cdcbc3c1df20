# Waits in another database starve the follower's copy

## Who found it

A tester of the follower's fixes, a model.

## How it showed

Two tables had queues of 60 ms, and sessions of another database waited 1.2 s for an advisory lock. The follower never copied. Release 0.5.0 copies in 5 s.

## Cause

`Locks` takes every waiter of the server for one whose deadlock check it could trip, and so never waits for a second lock.

## Fix

**None was tried; it is a known issue.** To try: count only the waiters that the follower blocks, by `pg_blocking_pids`.

## Test

`testing/known-issues/connectors/unrelated-waits-starve-follower.js` shows it.

## Cost

None.
