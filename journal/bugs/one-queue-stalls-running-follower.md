# A queue at one partition stalls a running follower

## Who found it

A tester of the follower's fixes, a model.

## How it showed

One partition had a queue of 1 s and a `VACUUM FULL`, and nothing of any table applied for 30 s. Release 0.5.0 goes on.

## Cause

`CatalogWatch` reads through `Locks.retrying`, which never waits for its turn.

## Fix

**None was tried; it is a known issue.** To try: lock that one relation first, with no limit.

## Test

`testing/known-issues/connectors/one-queue-stalls-running-follower.js` shows it.

## Cost

None.
