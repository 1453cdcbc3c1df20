# Short locks on a partition starve the follower

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

With three workers that lock one partition in turn, a start made no progress in 60 s. Release 0.5.0 took 6 s, but aborted migrations, which is worse.

## Cause

The follower waits its turn only at the parent table.

## Fix

**None; it is still a known issue.** To try: take turns over each partition too.

## Test

`testing/known-issues/connectors/queue-at-a-partition-starves-follower.js` shows it.

## Cost

None.
