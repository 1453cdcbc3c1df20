# What a view keeps, and what an advance costs

A node with 10,000 freight consoles holds 64,000 views. They took half a gigabyte of small objects, each advance
left the collector several more, and a hot commit and a first evaluation were both slow. We wanted each several
times cheaper. **Only the heap came close.**

## What we changed

- **Rows are packed.** A kept row was an array and an object for each value. It is now a few bytes in an array: the
  leaf of a sorted tree, which is copied on a change, or a table, which is written in place. Long rows stay boxed.
- **Less is kept.** Counts and integer sums are words of a table. A group doesn't keep what it emitted, and works it
  out before it changes. A subquery's scope is a number. A sum of floats is two doubles while they hold it exactly.
- **Queues live for one advance**, so an idle operator is never fetched, and old objects seldom point to new ones.
- **A ranking's last hop drops a path** before it fetches the far vertex, if the edge settles the sort key.
- **A ranking's spares follow its cost**: about 20 for 1,090 paths and 150 for a million, where all had 48.

## Figures

A replay, which `scripts/cliffs` has since replaced, on one thread of a 32-core AMD EPYC at a load of 15 to 25, by the thread's CPU time.
Reading that clock adds up to 1 µs to each advance. The old code (`25e6cec`) and the new (`00d13cb`) ran side by
side, and again with their cores swapped. A cell gives both runs. One run alone can differ from the next by a factor
of two on this machine.

| Freight: 20M edges, every fourth of 40,000 consoles | Before, ZGC | After | Before, G1 | After |
| --- | ---: | ---: | ---: | ---: |
| heap of the views, MB | 719 | 352, 358 | 523 | 274 |
| a reroute's advance on a hot commit, µs | 13.0, 13.7 | 8.1, 9.0 | 13.9, 11.0 | 7.6, 7.7 |
| any other advance, µs | 5.5, 5.8 | 4.3, 5.2 | 4.8, 4.2 | 4.4, 4.6 |
| all first evaluations, s | 8.3, 8.5 | 6.1, 6.8 | 7.9, 8.6 | 6.5, 6.3 |
| a reroute's, µs | 328, 336 | 166, 190 | 312, 321 | 174, 166 |
| the depot aggregate's, ms | 4.6, 4.7 | 3.9, 4.4 | 4.6, 5.0 | 4.1, 4.0 |
| the million paths', ms | 270, 280 | 226, 252 | 250, 296 | 247, 243 |
| young collections in 300,000 commits | | | 16 | 21 |
| their mean pause on two threads, ms | | | 28 | 15 |

| 2M edges, 4,000 consoles, ZGC | Retail before | After | Social before | After |
| --- | ---: | ---: | ---: | ---: |
| heap of the views, MB | 880 | 333 | 889, 882 | 287 |
| an advance, µs | 10.0, 9.3 | 7.2, 6.8 | 11.2, 11.5 | 6.7, 6.5 |
| one on a hot commit, µs | 194, 178 | 83, 64 | 8.9, 8.2 | 7.1, 7.6 |
| the slowest ordinary advance, ms | | | 11.1, 11.5 | 0.3, 0.4 |
| all first evaluations, s | 2.6, 2.7 | 2.7, 3.4 | 2.2, 1.9 | 1.9, 1.8 |

The price: an advance allocates a third more, since a leaf's bytes are copied where its pointers were, and the first
evaluation of a small view is up to a quarter slower, since its rows are packed and then unpacked to be sent.

## What didn't work

A dependent cache miss costs 200 ns here and an independent one 11, so we tried to **fetch the state of 16 views
together**, a level of references at a time (`ed349fa`, taken out in `59d1d3c`). It made a hot commit 5% to 16%
cheaper, and ordinary advances 6% to 31% dearer. A view's objects were closer together than we had thought, and the
walk itself cost 1.6 to 2.8 µs a view.

Reading a varint eight bytes at once, keeping a vertex's properties open between reads, and a longer allocation
prefetch each changed nothing that we could measure.

## Wrong guesses

- We took an advance to be nearly all cache misses, and expected packing to halve it. The first version was no
  faster at all. With its state in the cache, a hot advance still took 5.5 µs.
- The profiler put a quarter of a first evaluation in two lines that box a `Long`. That is how the compiler labels
  the code around a box: with `-XX:-EliminateAutoBox` the same profile is flat.
- The million-path member is bound by the graph, not by the operators. A bare loop over its paths took 180 to 210 ns
  for each, of which about 80 were the walk and the fetch.

## In a node

One voter on eight shared cores, with every fourth of 4,000 consoles at 30,000 commits/s, under a profiler. These are
one run of 20 s each, with no violation, and have no counterpart on the old code.

| Workload | `fresh_ms` p50, p99 | Hot commit p50, ms | Pushes/s | Cores |
| --- | --- | ---: | ---: | ---: |
| retail | 12.7, 63.5 | 79 | 64,000 | 5.6 |
| social | 2.2, 19.6 | 24 | 3,600 | 1.5 |

**Retail still needs over five cores.** A sale changes five aggregates of two stores, so a commit is 13 advances over
all consoles. The workers took a third of the node's time, with a flat profile, and the sockets a fifth. Views that
walk the same edges could share that hop, which we haven't tried. Nor does anything share work between first
evaluations.

We think that social's p99 is the posts of popular users, each of which deletes thousands of likes and then changes
hundreds of groups. We haven't shown it.
