# An update refused four everyday forms of `MERGE`

## Who found it
A tester, a model, whose part was the recent fixes to the operator's tools. No release had the bug.

## How it showed
These were refused, though batches can't change them: two merges of cities that both set the name `ON CREATE`, merges in two conditional loops, a `SET` that repeats the merged key,
and two `SET`s on a vertex that is merged with its edge.

## Cause
The check accepts only what it can prove, and it had no rule for these.

## Fix
Merges may change places, in loops too, if their `ON CREATE` computes the same properties from the keys in the same way. Setting a key to the expression that was sought doesn't affect a merge,
unless an earlier write may change either. An edge still ties a vertex to one leading vertex if the statement creates such edges only together with that end.

The first try compared expressions as they are. That fails, since each literal becomes a parameter of its own.

## Test
`BulkStatementTest.mergesThatGiveOneGraphInAnyBatchesAreTaken` and `mergesThatBatchesWouldChangeAreRefused`. `RandomUpdatesTest` draws all four forms, and near misses of them.

## Cost
It let through [merges of equal numbers](update-swaps-merges-of-equal-numbers.md) that batches do change.
