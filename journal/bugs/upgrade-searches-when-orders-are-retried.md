# One accepted duplicate kept a folder of 0.9.0 shut

## Who found it
A tester of the last fixes to constraints, a model.

## How it showed
A lone voter of 0.9.0 refused 2,000 orders for a duplicate code, and each was sent again with a fresh one. It wrongly accepted one duplicate, whose order was later updated.
After the upgrade it was still searching at 180 s. The tester did not wait for the halt at ten minutes.

## Cause
[The quick search](search-for-a-duplicate-never-ended.md) took every other commit to do the same under each guess. With all duplicates refused, the update creates its order. With all accepted, the resends create nothing.
So neither record fitted, and each guess took a replay.

The search also knew nothing of statements. A leader's decision can name the commits that were accepted before it. Under a wrong guess that commit is void, and so is the rest of the log.

## Fix
- `TrailProbes` finds out which later commits depend on which duplicate, by group testing. For 2,000 duplicates that takes 11 replays, and at most 64. `TrailSearch` then tries the guesses with those dependencies, and with no graph.
- A decision that names the commits before it now counts as evidence. It settles the duplicates up to there, so any number of them can be found in turn.
- The slow search tries every single duplicate with no limit of time, so a log with one accepted duplicate always opens.

Guessing the dependencies from the vertices that commits share was rejected, since all orders share their depot.

## Test
`OverlookedDuplicatesTest.itFindsThoseOnWhichLaterCommitsDepend` and `itFindsManyIfTheLeadersDecisionsNameTheCommitsBeforeThem`. In the tester's script, the search now takes 9 s on a busy machine.
`testing/known-issues/upgrade/several-duplicates-keep-a-voter-down.js` shows what is left.

## Cost
The record takes up to a third of the heap during the search.

No search can find every set. Plain commits leave only a digest of 64 bits, and there are more ways than that to pick seven of 2,000. In practice the limit is two or three among thousands.
It is one if the commits also share a counter, since each later commit then depends on all of them.
