# Long queues at two tables starve the follower's copy

## Who found it

The fixer of the follower's locks, a model.

## How it showed

While sessions queue for over half of `deadlock_timeout` at two tables at once, a copy never gets both locks.

## Cause

The follower [waits for a second lock only while no deadlock check is due](queue-at-a-partition-starves-follower.md), so that PostgreSQL aborts no migration for its sake.

## Fix

**None; it is still a known issue.** Waiting longer aborted migrations, which is worse.
The wait is no longer silent: `LockWaits` names the table for which the follower's sessions keep waiting. `FollowLocksTest.itSaysWhichLockItWaitsFor` shows that.

## Test

`testing/known-issues/connectors/long-queues-at-two-tables-starve-follower.js` shows it.

## Cost

None.
