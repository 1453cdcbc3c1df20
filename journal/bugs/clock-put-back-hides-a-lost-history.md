# A clock that is put back with its voter hides a lost history

## Who found it

The fixer of recovery, a model, by reading its own fix.

## How it showed

An only voter and its clock were put back to a snapshot. A replica that was far behind then copied the graph over the last copy of 50 acknowledged commits.

## Cause

[Such a replica is compared by time](far-behind-replica-overwrites-its-history.md), and the voter had committed again at the time of the replica's last commit. A voter of 0.5.0, or one that came later, has no record of the pause at all.

## Fix

**None; it is still a known issue.** It is what that attempt left. A digest for every block would close it, at up to 1.4 GB a day.

## Test

`testing/known-issues/recovery/clock-put-back-hides-a-lost-history.js` shows it.

## Cost

None.
