# Two rewrites that the follower has passed make it doubt a reload

## Who found it

A tester of the follower's fixes, a model.

## How it showed

A partition had a `VACUUM FULL` and a `CLUSTER`. Later, with the follower down, it was truncated and reloaded, and the follower stopped. Release 0.5.0 goes on.

## Cause

`Audit` counts every retained record of a rewrite, also those that the bookmark has passed. That count is what catches [an unlogged spell](unlogged-change-wholly-overwritten.md), and a wrong graph is worse than a stop.

## Fix

**None was tried; it is a known issue.** To try: raise the doubt only if the count can be new, or move the slot past a rewrite with heartbeats.

## Test

`testing/known-issues/connectors/old-vacuums-stop-reload.js` shows it.

## Cost

None.
