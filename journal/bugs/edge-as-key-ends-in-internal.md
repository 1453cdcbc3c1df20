# A query that grouped by an edge ended with `internal`

## Who found it

A tester of the live engine, a model, with random queries on a real node. No release had it.

## How it showed

`MATCH (a)-[e]->(b)<--(c) RETURN a, e, collect(c)[..3]` failed in the planner, if `b` had many edges.

## Cause

A rewrite divides a pattern at the grouping keys, to rank each group's rows apart. The edge `e` is a key, so its hop stayed in the head.
Its end `b` is not, and went to the branch. The head was left with a hop that lacked an end.

## Fix

A pattern is not divided where a hop of the head ends in the branch.

## Test

The query that groups by an edge, under `RANKINGS` in `rewrites/rules.txt`.

## Cost

Such a query keeps its whole lists, as in 0.7.0.
