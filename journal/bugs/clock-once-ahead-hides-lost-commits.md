# A clock that was once ahead hides a lost history

## Who found it

A tester of the fixes to replicas and the client port, a model.

## How it showed

An only voter's clock had been ahead and was corrected. The voter was then put back to a snapshot, and a replica that was far behind copied over the last copy of 50 acknowledged commits.

## Cause

Commit times never fall, so until the clock catches up all commits have one time, and [the comparison by time](far-behind-replica-overwrites-its-history.md) finds no pause.

## Fix

**None; it is still a known issue.** To try: keep the revision and digest at each start of a voter, or have a replica keep its files if its last commit's time is ahead of its source's clock.

## Test

`testing/known-issues/recovery/clock-once-ahead-hides-lost-commits.js` shows it.

## Cost

None.
