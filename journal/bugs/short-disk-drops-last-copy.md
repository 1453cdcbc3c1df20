# A replica that is short of disk deletes the last copy of lost commits

## Who found it

The fixer of the replica's lost history, a model, by reading its own fix.

## How it showed

An only voter and its clock were put back to a snapshot. The replica took a copy of the graph, and with 100 MiB free it deleted `before-copy-1`, which had the last copy of 50 commits.

## Cause

Nothing tells a replica [which of those folders matters](clock-put-back-hides-a-lost-history.md).

## Fix

**None; it is what that fix left.** Keeping every folder would stop replicas that have lost nothing.

## Test

`testing/known-issues/recovery/short-disk-drops-last-copy.js` shows it.

## Cost

None.
