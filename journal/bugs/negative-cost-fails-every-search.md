# One tenant's negative cost fails another's search

## Who found it
A model. The journal does not say which.

## How it showed
One tenant stores a route of negative length. Another's search for a cheapest path fails, though no route leads from its depots to that one.

## Cause
A search fails if any step that its own tests allow has a negative cost, since such a step could make a path cheapest from any distance.

## Fix
In a query that reads a claim, a search with no permission in its steps fails only if the negative step is on some walk between the ends. Other searches keep [the cheaper rule](../negative-costs.md#options), since their steps are the caller's own.

## Test
`NegativeCostTest.besideAPermissionOnlyANegativeCostBetweenTheEndsFails` compares views and reads with the naive evaluator. `HiddenRowsTest` shows it on a real node.

## Cost
None until some cost is negative. Until that is mended, each such search reads and watches all that its start can reach. So one whose own part of the graph has about a million vertices can still get `too_expensive`.
A flood from the negative steps in turn would bound that by the smaller part, and was not built.
