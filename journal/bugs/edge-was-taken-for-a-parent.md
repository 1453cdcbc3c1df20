# A sorted page failed under an edge's pattern policy

## Who found it
The tester of policies on reads, a model, with random policies on 0.11.1.

## How it showed
A ranking of over 64 neighbours got `internal`, if one of the query's edges had a pattern as its policy.

## Cause
`ParentFilter` took the one variable that a subquery reads for the rows' parent vertex, though it was an edge.

## Fix
It takes only the far end of a hop from the row.

## Test
`NeighboursTest.queriesUnderPolicies`.

## Cost
None.
