# One accepted duplicate keeps a folder of 0.9.0 shut

## Who found it
A tester of the last fixes to constraints, a model.

## How it showed
A lone voter of 0.9.0 refused 2,000 orders for a duplicate code, and each was sent again with a fresh one. It wrongly accepted one duplicate, whose order was later updated.
After the upgrade it was still searching at 180 s. The tester did not wait for the halt at ten minutes.

## Cause
[The quick search](search-for-a-duplicate-never-ended.md) records each commit's effect in two replays. With all duplicates refused, the update creates its order. With all accepted, the resends create nothing.
So neither trail in `OverlookedDuplicates.find` fits, and each guess takes a replay.

## Fix
**None; it is still a known issue.** It was found shortly before the release, and no fix was tried.
The search could first try the duplicates whose elements later commits touch, or `recover` could search with no limit of time.

## Test
`testing/known-issues/upgrade/upgrade-searches-when-orders-are-retried.js` shows the bug. It is too slow for CI.
