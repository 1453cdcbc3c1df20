# A commit with a long guard and a long statement never got through

## Who found it

The tester of the leader's decisions, a model. It was never released.

## How it showed

A commit had a guard over 20,000 vertices and a statement that changed 3,000. Another client sent 1,000 plain commits a second. After 10 s the first was still answered `overloaded`. Release 0.7.0 committed it in 0.9 s.

## Cause

The leader's views give their verdicts for one revision. A long statement steps out of line so that other commits can pass, and the first of those made the verdicts stale.

## Fix

A commit that has verdicts keeps its place, and runs there.

## Test

`SequencerTest.nothingPassesALongStatementWhoseGuardsTheViewsHaveDecided`.

## Cost

Such a statement holds up later commits while it runs. The cluster decides one of them at a time, and they pay into the share for long queries.
