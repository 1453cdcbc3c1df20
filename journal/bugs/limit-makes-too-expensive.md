# A LIMIT made a cheap query too expensive

## Who found it
The second tester of the live engine, a model.

## How it showed
Over 1.5 million orders, a query gave nine rows with no LIMIT, and `too_expensive` with `LIMIT 10`.

## Cause
A nearly full ranking only doubled its candidates, each pass scanned the label, and all the passes counted against one limit.

## Fix
A pass that brings no new row multiplies the candidates by 16, which [ranking-overshoots](ranking-overshoots.md) later limited. Starved passes count only against the limit of 200 million steps.
A view whose shortlist would take half its memory runs with no bound.

Running with no bound after three passes was rejected: a live view that needs a few thousand candidates would then keep the whole label.

## Test
`CheapQueriesTest.aRankingThatLacksOneRowScansOnlyAFewTimes`.

## Cost
A runaway ranking may run for several passes before it is refused. Not measured.
