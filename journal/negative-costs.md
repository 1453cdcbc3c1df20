# A negative cost fails every search that may take it

## The problem

A negative cost counted as 0, and failed the query only on the chosen path. So a road of -1,000 beside the route gave a route that
wasn't cheapest, with no error. Such an edge can matter from any distance, and the rule must be the same for a view, a read and the
naive evaluator, from whichever end they search.

## Options

| Rule | Outcome |
| --- | --- |
| Fail if the search meets one | It depends on the direction, and misses those that are far away and large. |
| Find the right path anyway | With a negative cycle that is the longest-path problem. |
| Fail if one lies on some way between the two ends | The narrowest rule that is easy to state. But one bad write would make each view search the whole graph twice: some hundreds of core-seconds for 10,000 routes, by estimate. |
| Fail if one is near enough that all of them together could make up the detour | No route is wrong, and few fail. But a user can't tell when it will. |
| Fail if any step that the tests allow has one | Chosen. |

The price is that one tenant's bad edge fails another's routes, unless the step's tests keep them apart, or [the query reads a claim](bugs/negative-cost-fails-every-search.md). For that reason the error
names no edge and no value.

A missing cost keeps the old rule. It counts as 0, which no real cost is below, so a path that avoids it is right.

## Without a scan for each view

The rule was first rejected because each view would read the whole graph. But a sum or a product is negative only if one of its terms is,
and the terms that read an edge seldom read a console's own values. So one census for each query shape finds the edges with a negative
term, and follows the graph's changes. Mostly there are none. Each view tests only those, and holds one watch whose sieve all of them share.

A term that subtracts the clock or a subquery can't be worked out outside a view, so each such view scans and watches every edge.
