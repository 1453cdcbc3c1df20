# One tenant's negative cost fails another's search

## Who found it
A model. The journal does not say which.

## How it showed
One tenant stores a route of negative length. Another's search for a cheapest path fails, though no route leads from its depots to that one.

## Cause
A search fails if any step that its own tests allow has a negative cost, since such a step could make a path cheapest from any distance.

## Fix
**None; it is still a known issue.** To fail only if the step lies between the two ends, each view would search the whole graph twice after one bad write. [The other rules](../negative-costs.md#options) that were weighed give wrong routes, or fail where a user can't foresee it.

## Test
`testing/known-issues/tenants/negative-cost-fails-every-search.js` shows it.

## Cost
None.
