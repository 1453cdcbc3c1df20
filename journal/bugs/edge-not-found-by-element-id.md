# An edge was not found by its element id

## Who found it
The tester of policies, a model.

## How it showed
`MATCH ()-[r:ON]->() WHERE elementId(r) = $e` had no row in reads and pushes, though a commit found the edge. Releases 0.8.0 and 0.9.0 have the bug.

## Cause
The planner turns `elementId(x)` into a seek by `x.id`. Once edges could be sought by a property, that became a seek by a stored property named `id`.

## Fix
It does so only for a vertex of the pattern. `IN`, `OR` and `any()` go through the same code.

## Test
`AssumptionsTest.anEdgeIsFoundByItsElementId`.

## Cost
Such a query goes through the edges that the rest of its pattern finds, as it did in 0.7.0.
