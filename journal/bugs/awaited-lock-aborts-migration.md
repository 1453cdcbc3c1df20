# The follower can still get a migration aborted

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

A migration that queued behind the follower for one table, while it held another, got `deadlock detected`.

## Cause

Brief waits are safe only if nobody has queued behind the follower for long. Since it waits its turn for the first table, somebody can have.

## Fix

**None; it is still a known issue.** To try: take the other tables with `NOWAIT` after that wait.

## Test

`testing/known-issues/connectors/awaited-lock-aborts-migration.js` shows it.

## Cost

None.
