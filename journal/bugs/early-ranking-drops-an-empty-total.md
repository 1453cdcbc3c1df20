# A rule of the rewriter dropped the row of a total of no rows

## Who found it
A tester of the live engine, a model, on seed 10888 of `RandomScheduleTest`.

## How it showed
A subquery such as `MATCH (v)-->(x) WITH collect(x) AS l RETURN v.n AS k ORDER BY k LIMIT 1` had no row where nothing matched.
It showed only with the tests' thresholds. On a node, an estimate kept the rule from firing.

## Cause
`EarlyRanking` adds the sort key to the keys of each aggregation that it passes. An aggregation with no keys gives one row for no input, and one with a key gives none.

## Fix
The rule stops at an aggregation with no keys.

## Test
That seed, and the section `EMPTY_TOTALS` of `CrossingsTest`.

## Cost
None.
