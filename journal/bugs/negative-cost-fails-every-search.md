# One tenant's negative cost failed another's search

## Who found it

A model. The journal does not say which.

## How it showed

One tenant stored a route of negative length. Another's search for a cheapest path failed, though no route led from its depots to that one.

## Cause

A search failed if any step that its own tests allowed had a negative cost, since such a step could make a path cheapest from any distance.

## Fix

In a query that reads a claim, a search with no permission in its steps fails only if the negative step is on some walk between its ends. Other searches keep [the cheaper rule](../negative-costs.md#options). The fix comes from the unreleased 0.10.0.

## Test

`NegativeCostTest.besideAPermissionOnlyANegativeCostBetweenTheEndsFails`.

## Cost

None until some cost is negative. Until that is mended, each such search reads and watches all that its start can reach, which can be `too_expensive` in a very large network.
