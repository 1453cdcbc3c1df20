# 10,000 routes: two small balls, one shared sieve

## The problem

With 10,000 consoles on routes of about 30 roads, and 1,000 changes of cost a second, p99 was 5 s and the views counted 6 GB
([paths](path-search.md)). The target was 100 ms. Each view kept the whole ball of a search from one end, with an object and several
table entries for each vertex, and every write inside it woke the view. On the `routes` workload, that engine (481bc3cf) counted
800 KB a view, and refused 6,306 of the consoles for lack of memory.

About 1,100 routes really change each second, and most of those need a search. So the searches have to be cheap in any design, and the
rest of the cost should go.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Outcome |
| --- | --- |
| Keep only the path. For each edge that gets cheaper, search outwards from it, and wake the views whose two ends it joins cheaply enough | Exact, with next to no memory or needless wakes. But that search would run while commits are routed, 500 times a second, and as far as the longest route on the node. One client's long route would slow every console. Views with tests of their own, such as a truck's height, couldn't share it. |
| Rule changes out by distances to landmarks | The distances must be kept for every revision that a view may be at, and again for each set of tests. They are only bounds, so each wake that got through would cost a search. |
| A copy of the weighted edges in arrays, for all views | Reading and weighing edges is about 40% of the searching threads' time, so that is the most that it could save. It needs versions, and a copy for each set of tests. |
| One tree for all views with the same source or target | It saves at most one of each view's two balls, unless the tree reaches every source, and then each write in a larger area concerns all of them. See below for what such views cost unshared. |
| A sieve for each view that knows its distances | About a quarter of the wakes that are left. But a watch with its own sieve takes some 150 bytes where a shared one takes 6, and each repair would make a new sieve. |
| Search from both ends, keep the distances as doubles, and share one sieve that passes only steps that get cheaper | Chosen. It is local to the view, so its cost is charged to that view's client, and it takes any tests. |

Searching from both ends halves the area on a grid. Where long edges make the world small, it reads a few hundred vertices and not most of the graph.

Doubles can't choose the path, since ties must fall alike on every node and from either end. So they only narrow the search to a
corridor, which is the vertices of all paths within a millionth of the lightest. The old exact search then runs inside that.

Three kinds of write need no search, and the first two no wake:

- a step off the path that gets dearer or goes
- a vertex off the path that a test had accepted, since it can only take steps away
- a step of the path that gets cheaper. The balls go on as if it hadn't.

## Measured

[The figures of 0.3.0](figures-0.3.0.md#routes-and-maps) have the latencies. On one node, a view counts 88 KB, nine times less than
before. A change still makes 36 advances, of which 96% alter nothing. That is far from the 3 for each push that other members keep to,
but they are cheap: in a profile, searches took over half of the time spent on views, and repairs about an eighth.

`scripts/cliffs` replayed 2,000 consoles and 5,000 commits three ways, on a busy machine:

| Consoles | Advances a commit | Counted memory |
| --- | ---: | ---: |
| as in the workload | 7.1 | 168 MiB |
| with only 20 targets between them | 4.6 | 110 MiB |
| each with its own limit on a road's cost, and its own rate | 13.6 | 194 MiB |

So views that don't share a search to one target cost no more than others. A write next to that target does make all of them search at once.

## What went wrong

The first run on sockets never caught up, on one core of work. Two costs grew with a view's lag, so a backlog fed itself. Each new search
began its watch for negative costs afresh, and a new watch is tried on every change since the view's revision. And the census of negative
costs recounted those changes for each view that was behind. No test of one view could have shown either.
