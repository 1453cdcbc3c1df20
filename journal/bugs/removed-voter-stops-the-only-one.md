# A removed voter stops an only voter that has missed an epoch

## Who found it

A fixer, a model. It is what [the fix for a missed epoch](missed-epoch-sets-data-aside.md) left.

## How it showed

Release 0.3.0 added a voter that never heard the epoch, and removed the others. After the upgrade, the only voter exited with its data intact when one that had been removed while down started again.

## Cause

The removed voter has a later epoch, and its log looks like that of a newcomer which is still copying. So the only voter can't tell whether the cluster has outgrown it.

## Fix

**None; it is still a known issue.** Letting the only voter go on was rejected, since an old disk could then outrank the real cluster.

## Test

`testing/known-issues/recovery/removed-voter-stops-the-only-one.js` shows it.
