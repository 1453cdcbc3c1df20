# A time that came from one subquery took the value of a later one

## Who found it
The tester of what views share, a model, by reading the code of 0.11.1.

## How it showed
`WITH s, timestamp() + 300000 * COUNT { ... } AS eta RETURN eta > s.closes, COUNT { ... }` worked `eta` out from the second count, in groups. A read was right.

## Cause
Each split of a query is found by itself, and makes up its own variables. Subqueries of two clauses got the same one, and a plan that took both parts bound it twice.
A value that moves with the clock is computed where it is used, and by then the variable had the later part's column.

## Fix
`LaterParts` joins two splits only if the variables that they make up are all different. That replaces a test for one such variable, and also covers the columns of `PartValues`.
Subqueries of different clauses now get different variables, so this query still shares both parts.

## Test
`NeighboursTest.stagesThatComputeWithTheClock`.

## Cost
None that we know of.
