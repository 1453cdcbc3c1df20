# A shared ranking computed its rows with another value of a parameter

## Who found it
Two testers, both models: one of the rewriter, and one of what lets views sleep.

## How it showed
A console watched `collect({fans: fans[..$k], ...})[..$k]` with `$k` = 2, and got 28 fans where a read gave 2. Only 0.9.0 has the bug.

## Cause
A shared ranking keeps 2k + 24 rows, and got that limit by overwriting the argument. The check that nothing else read it came before `PartValues` moved more expressions into the part.

## Fix
The part's limit is an argument of its own, after those of the query. Both early checks are gone, since nothing depends on them.

## Test
`AssumptionsTest.aSharedRankingComputesWithTheParameterOfItsLimit`, and the section `PAGES_OF_TOTALS` of `CrossingsTest`.

## Cost
None.
