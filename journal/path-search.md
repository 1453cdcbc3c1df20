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
