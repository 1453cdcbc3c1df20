# Paths: one search, and distances that show a change is harmless

## The problem

A chain was planned as one hop for each of its edges, which keeps every path. On a ring of 15 vertices and 36 edges,
`*1..12` under `count(DISTINCT)` ran for 21 s and then failed. Shortest, cheapest and unbounded paths were refused.

## What a search means

Every form became one thing: the best chains between each pair of ends. Reachability is the case in which nothing reads
the chain or counts its rows. It is a field of a hop and not a clause, so the planner still chooses the end to start from.

That choice forced three rules, since the answer must not depend on it.

- Costs are added exactly. Sums of floats differ with the order of adding.
- Ties go by the ids of the edges from left to right, which either direction can work out.
- A missing cost counts as 0, and fails the query only on the chosen path. Failing on any bad edge that the search meets would
  depend on the direction. A negative cost was first treated alike, which could give a wrong route; see [negative costs](negative-costs.md).

A match uses no edge twice, which a breadth-first search knows nothing of. It matters for a cycle back to the start, for
lower bounds, and for the second-best path. All three are met by searching on from a fixed prefix without its edges.

## Keeping it live

| Option | Outcome |
| --- | --- |
| Search again whenever anything read changes | What the rarer forms do. On a grid of 3,600 depots it is over 20 times the work of the next, for each wake. |
| Keep each distance as a lower bound, and search again only when a change reaches the path | Chosen for paths. A dearer or lost edge off the path costs one look-up, and needs no repair at all. |
| Keep a tree, and grow again what a lost edge cuts off | Chosen for all that one vertex reaches, where every vertex is part of the answer. |
| Keep exact distances for paths too | Not built. Each dearer edge in the tree would need a repair that changes no answer. |
| Search from both ends | Built later, for two known ends, because of the figures below. See [many routes](many-routes.md). |

Short bounded chains keep the old operator, for which a change costs only the paths that it is on.

## Measured, with every search from one end

One node, a grid of 99,856 depots with costs from 1 to 100, routes of 27 edges on average that avoid closed depots, and
1,000 changes of cost a second. Each row is one run of 15 s after 10 s of warming up, on 24 cores of a machine that had other
work: its load average was near 90 for the first row, and 20 to 50 for the second.

| Consoles | Commit to push, p50 | p99 | Cores | Counted memory | Closing the busiest depot |
| ---: | ---: | ---: | ---: | ---: | --- |
| 1,000 | 12 ms | 39 ms | 1.6 | 595 MB | 64 ms for its 7 routes |
| 10,000 | 1,200 ms | 5,000 ms | 11.7 | about 6 GB, in a heap of 9 | 2,800 ms for its 36 routes |

A change wakes about one view in a hundred, and 99% of those wakes alter nothing. So one node does not keep up with
10,000 consoles. That run was not profiled, so the collector's share is not known. A sieve that knew each view's distances would hold most of the wakes back.

## What went wrong

A lower bound of `n` first took a search from each prefix of `n` edges, and a random query with `*3..` ran into the limit of
work on a dozen vertices. Prefixes of `n - 1` edges are enough, since a search adds at least one.

## A search whose ends are the same

"How do I know this person?", as `shortestPath((me)-[:KNOWS*..4]-(other))`, took 9 ms a commit for 1,695 views on one thread. We suspected the repairs of the two balls.
Nearly all of it was 18 views of people who looked at themselves. Such a search is for a cycle, so it sweeps from each neighbour, and runs again at any change to what it read.

A sweep for one target now looks its last edge up directly, and watches only that pair. It also goes no further than the best path so far. That gave 77 µs a commit, in one run on a busy machine.
A search of its own for cycles would read less still, but only where the steps' tests are the same in both directions, so we didn't build one.

## The exact rules in 0.11.0

A search for the best paths between two known ends spreads from both until they meet. Its view keeps a distance and a watch
for each vertex passed, which counts as about 70 bytes. Any other search spreads from one end, through all that it can reach if the other isn't
known, and counts as about 300 bytes a vertex, or 500 if the steps read vertices' properties. A bounded chain of
which only the ends matter is searched too, if its bounds differ by four or more and its conditions can't fail, so write
`r.open = true` and not `r.open`.

| Search | A write to what it passed |
| --- | --- |
| one path, or all shortest paths, between two known ends | wakes the view only if it is on the path, or adds a step or makes one cheaper. It runs the search again only if it blocks the path, makes it dearer, or may offer one as good |
| whether one known end reaches another | wakes the view only near the one path that shows it, once there is one |
| all that one end reaches | repairs only the part that the write cuts off or adds, unless that is large |
| a path from one end to each other | runs it again if the write may alter any of them |
| several or all paths, a lower bound above 1, or a cost with an upper bound, unless both ends are known and the cheapest path keeps to that | always runs it again |
| one whose steps read the clock, a subquery, or more than their own and their ends' properties | always runs it again. Between two known ends, what a condition reads counts only near the path, or where it rejected a step |

`SHORTEST k` takes about one more search for each edge that branches off a path found. A lower bound of `n` takes one for
each path of `n - 1` edges from the start. Views don't share searches, unless their queries and parameters are the same.

To rule out a negative cost, the first query of each shape scans the edges of its types. The node then follows their changes for all views
and reads of that shape, until ten minutes after the last search. A cost that only adds, multiplies and divides shares that scan whatever its
parameters. There is no scan if it is an `abs()` or a `point.distance()`, or if the step has `WHERE r.km >= 0` for each of its terms. A cost that
subtracts the clock or a subquery's value is the worst case: each view then scans and watches all the edges.
While some cost is negative, a search that counts only those between its ends reads and watches all that its start can reach.

With or without a bound, an error in those tests counts only on the shortest path between two ends. To find out, a query with a bounded chain runs a second time if it fails in the chain's `MATCH` or before it.
That run has the usual limits. If it passes one, a statement gets `too_expensive`, while a read or a group gives the first error and says that it is in doubt.
