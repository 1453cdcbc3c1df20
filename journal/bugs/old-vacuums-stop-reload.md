# Two rewrites that the follower has passed make it doubt a reload

## Who found it

A tester of the follower's fixes, a model.

## How it showed

A partition had a `VACUUM FULL` and a `CLUSTER`. Later, with the follower down, it was truncated and reloaded, and the follower stopped. Release 0.5.0 goes on.

## Cause

`Audit` counts every retained record of a rewrite, also those that the bookmark has passed. That count is what catches [an unlogged spell](unlogged-change-wholly-overwritten.md), and a wrong graph is worse than a stop.

## Fix

**None; it is still a known issue.** These were thought through, and not built:

| Idea | Why not |
| --- | --- |
| Subtract the count that the bookmark has passed | Old records can go just as new ones come, and nothing tells them apart. Two old vacuums would then hide an unlogged spell, and the graph would be wrong |
| Move the slot past a rewrite with heartbeats | The slot lets go of records only some time after, so a follower that stops sooner gains nothing. Another slot or a long reader keeps them anyway |
| Raise no doubt if the stream has a `TRUNCATE` | An unlogged spell may have come before it |

## Test

`testing/known-issues/connectors/old-vacuums-stop-reload.js` shows it.

## Cost

None.
