# Waking a view only when it will change

In 0.2.0 a watch was a key and a mask of properties. Any write to a watched property woke the view, which then found that
nothing had changed. Two hundred such writes could cause 200,000 advances, and generated workloads made 0.7 to 91 advances for
each changed result. With every 50th console of a game's workload, pushes were 9.5 s late at the median.

## What was considered

| Option | Verdict |
| --- | --- |
| An index for each kind of wasted wake: ranges, thresholds, viewports, rankings | not built. Each needs its own proof, and the next workload has a kind that is missing |
| Run each woken view's operators on the routing thread, and drop the wake if nothing comes out | not built. That is an advance under another name |
| **Give each watch the lookup's own tests as a sieve, and file it by the region that those tests imply** (`6ce0691`) | built |

A sieve binds the element before and after the change with the same code that the lookup runs, so it cannot disagree with the view.
The region only narrows the candidates, and may be too wide without harm. Views with equal sieves share one entry and one verdict.
A sieve that rarely holds anything back is asked only now and then.

Three things follow from that one mechanism.

- A ranking's cut-off is one more test at the lookup that settles its first key. The bound is fixed when the view starts, so
  watches don't move with every change of the ranking. The view starts over when too few or too many rows lie within it.
- A calculation that reads one element is done at its lookup, so a write that leaves `toInteger(p.x / 100)` alone wakes nobody.
- A write to a vertex with few edges is reported along those edges, so a hop out of a hub needs no watch for each neighbour.

A box holds two of a region's spans, and we chose those by a guess at their width. Counting sifts by plan showed that on the support
desk 86% of them were of tickets that lay outside the whole region, nearly always for lack of a custom field. A box now also holds
a hash of the properties that its whole region needs (`5ef9af16`). Sifts fell from 8.6 a commit to 3.7. The same commit keeps a view
that many wait for on the coordinator even in a large batch, since sending it away woke all its dependents. Together they took one
node's p99 from 168 ms to 45, in single runs.

## One coordinator or shards

A large batch is routed by all cores at once, into one index with many locks, and advances go to as many workers as there are
cores. Cutting stays on one thread, since a group's members and a shared part's dependents may be anywhere.

We also built shards (`87a6ce69`), each with a coordinator, views and an index of its own, for the groups of some lanes. One voter on 24 cores
had 16,000 freight consoles and no hot commits. Each cell is one run of 8 s, and gives the p50 and p99 of `fresh_ms`, pushes a second, and cores.

| Commits/s | 0.2.0 | One coordinator | Four shards |
| ---: | --- | --- | --- |
| 30,000 | 7 and 22; 78,000; 6.5 | 7 and 20; 79,000; 6.3 | 4 and 14; 81,000; 6.8 |
| 60,000 | 51 and 210; 118,000; 9.1 | 22 and 71; 136,000; 9.2 | 12 and 26; 145,000; 14.6 |
| 90,000 | not run | 266 and 397; 89,000; 11.5 | 41 and 446; 187,000; 18.7 |
| 120,000 | 3,506 and 5,423; 13,000; 11.0 | 587 and 805; 54,000; 12.2 | 66 and 541; 202,000; 20.6 |

So shards win on a large node that has its cores to itself. They stop where the socket threads and apply fill up.
On a node of 8 cores with 10,000 consoles, two shards used more cores and memory, and three noisy pairs showed no clear gain, since every shard routes every change and
keeps its own copy of a shared view. Cores are the target that we miss most, and a node can't tell whether its cores are its own, so one coordinator stays.
The trial also left the clients' accounts and the list of costly views unaware of shards. Adding a shard only once the last is busy is the design to try next.

A support desk with 10,000 consoles at 30,000 commits/s keeps that thread 92% busy, mostly with routing. So we tried cutting a
batch by its measured work and not by its number of changes (`b534b570`), which spreads even small batches. In one run each, routing
took 1.07 cores instead of 0.67, the coordinator was as busy as before, and p99 went from 42 ms to 80. Routing is nearly all cache
misses, and we suppose that each worker misses afresh. It was taken out. The runs were noisy: with other work
on the machine, the design that stayed gave 101 ms.

## Figures

`scripts/cliffs` on one thread of a busy machine, at 20M edges with 10,000 consoles and 30 commits a batch, at `6ce0691`.

| Workload | For each commit | Advances for each changed result | Views | First evaluations |
| --- | ---: | ---: | ---: | ---: |
| freight | 12.6 µs | 1.1 | 409 MiB | 9.3 s |
| social | 3.7 µs | 1.4 | 924 MiB | 7.3 s |
| a support desk | 1,011 µs | 2.1 | 2,229 MiB | 34.5 s |
| a game | 94 µs | 17.8 | 508 MiB | 70 s |

[sharing-by-key.md](sharing-by-key.md) deals with the support desk. The game's waste came from one hop that ranked its edges and
also read the name of each far vertex, so it had to hear of every edge. Reading the name in a later step brought the whole workload
to 1.6 advances and 47 µs.

## Wrong guesses

- We took a low count of advances to mean a low cost. The support desk had 2.1, and each advance redid a whole queue.
- A bound at first also narrowed the watches of a visit. To a visit, a deleted vertex is all nulls, which rank first in a
  descending order. The random test against the naive evaluator found it.
- Copies of hubs kept edge handles beyond history, where a handle can come to stand for another edge.

## Catching up with new watches

A view that makes a watch on another thread is given the events that were routed meanwhile. The coordinator looked those up for
each view, from its target revision to the node's. With 10,000 overlapping clock windows, far more than a node can keep up with,
that took turns of ten seconds, and an unrelated console waited 9.8 s. Now only events that were routed before the watch entered the
index are looked up, a turn has a budget for it, and the rest go to a shared scan on the slow lane. The changes that advances
carry count towards the inboxes' limit too. The unrelated console's p99 in the same overload was 0.9 s, in one run on a busy machine.

## Bounds

Routing cost the product of the writes and of the views or edges that each reached, in time and in memory, and ordinary commits ran nodes out of heap.
Memory is now bounded by listing changes in pieces and routing them in slices. Time is bounded by counting the *excess*: what a change reaches beyond its first 64 views or edges.

1. Past an excess of 262,144, the batch is routed again from its start, merged. The touches already given are true, so nothing has to be taken back.
2. Past sixteen times that, a key that has had eight costly events is flooded. The views that watch the written properties on it start over, and its other events skip the index.
   They still go to the recent changes, for watches that are being made meanwhile.
3. If relays then walk over four times the graph's edges, every view starts over. That takes hubs that come again in many pieces.

A scan of history for new watches can't merge, so at the second limit its views start over.

The table gives the median and the longest wait for a push, in seconds, of a console that none of the writes concern. Each cell is one run of one node with a heap of 1 GiB and
four threads, on a machine that others kept fully busy. In all three the node is overloaded, and refuses most new groups.

| Load | 0.3.0 | With the bounds |
| --- | ---: | ---: |
| 1,000 commits a second to a vertex that 40,000 views watch | 2.0 and 5.5 | 0.5 and 1.9 |
| 1,000 commits a second to different vertices, each of which concerns 8,000 views | 0.5 and 1.8 | 1.2 and 2.4 |
| one commit to 10,000 vertices, each of which concerns 16,000 views | its connection was lost | 0.01 and 1.8 |

The second load got worse. Merging gains nothing there, so the first pass is wasted, and views start over that could have kept up. We did not tune it.

| Option | Verdict |
| --- | --- |
| Start every view over past some count of changes | not built. A stage would then cost all consoles a fresh evaluation, though routing it is linear |
| Cut a relay's walk short | not built. Only the walk tells which views it concerns, and once merged it is at most the graph's edges |
| Flood a key at its first costly event | not built. A commit that writes many popular vertices once each costs only as much as their watches |

## What the first bounds broke

A tester found that the second step above made plain use worse than 0.3.0. We had guessed that starting over is the cheap way out. It is not: a view whose sieve holds a change back
reads that same element when it starts over, and every other one of its label too. We had also counted a watch that a region turns away, in a nanosecond, like one that wakes a view.
That step was replaced, and the table above is of the old one.

- A view that the changes do concern starts over when its inbox is full, as in 0.3.0. What is new is that routing then stops paying for it: the key's events go to a copy of its watches without those views.
- A view that holds the changes back starts over only past an excess of 17 million, and only if that costs at most twice what has been spent on it. The estimate is its last evaluation and all advances since, so it errs towards going on.
- If more than 65,536 watches are left to copy, most of the work is for lost views, and the excess is past 17 million, all watchers of the key start over as before.
- A scan of history gives up by the same comparison, for its views together.

So the time of routing is bounded by the cost of starting over, and not by a constant. Sifting for views that are dear to start over still holds up every group, as in 0.3.0.
Bounding that without harm takes routing off the coordinator.

That the estimate errs towards going on was a wrong guess. A view that its sieves keep asleep has no advances, however much its data grows. The estimate is now scaled by the growth of
the whole graph before the batch. It can still be too low, as for a join or when other elements were deleted meanwhile, so a view that starts over by routing's choice may take the node's whole limit of work.
The case of over 65,536 watches now makes the same comparison, for all the key's watchers together. Counting growth by label was not built, since a view does not list the labels that it may reach.

| Option | Verdict |
| --- | --- |
| Remove a lost view's watches from the index at once | not built. A view that is on another thread owns its watches, and under overload most are |
| No limit of work for a view that starts over | not built. A commit that makes a thousand views run away would fill the slow lane for hours |
| Always start over at the group's open cut | not built. A view that waited long in line would have all that time to catch up with |
| Look at a key again each time its events double | tried. It wasted up to half the work, so the step is now a half more |

## The exact rules in 0.11.0

A step's conditions are tested on each change before its view is woken. So a write that stays outside a range, short of a
threshold or far below the top of a ranking costs no advance. The same holds for a write that leaves a calculation such as
`toInteger(t.x / 100)` as it was, if the calculation reads one vertex or edge.

A view of up to 256 rows may round, compare or rank what it computes from vertices' busy numbers, as in `round(avg(t.plays) / 1000)` or `t.plays > a.plays / 10`. Once it has often been woken in vain, it
starts over and works out how far each number may move before a row can change. That takes about 500 bytes for each number.

If a number or a time that a step compares with changes, as the marker does in `WHERE p.at > m.seen`, the view reads only what lies between the old value and the new one.
That needs a range of a label, or a vertex with over 1,024 edges. No later step may read the value.
