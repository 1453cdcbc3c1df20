# The view engine

## The problem

A serving node at the Tidewater load holds about 60,000 distinct views. Some 9,000 of them rank 1,090 two-hop
paths each, and a dozen rank a million: 21M paths in all. The starting plan made every read of the graph,
properties included, an operator that keeps its input rows and watches one key for each. At about 100 bytes a row
and 32 a watch, that is over 2 GB for each property read along those paths. We did that sum and didn't build it.

## Designs considered

| Design | Why not, or why |
| --- | --- |
| An operator and a key for each property read | the sum above |
| A tree of bindings, evaluated again below a changed node | keeps a node for every path |
| No state: walk from a changed edge back to the anchor | nothing says which keys to watch, and a walk back through a hub costs its degree |
| **Lookups that keep only their input, and read every needed property where they find the vertex** | chosen |

Only the last was built. Five choices make it small:

- **The last operator with work runs first.** Each operator catches up with the graph before anything reaches it
  from upstream. That is the whole delta rule. It also makes the work depth-first, so it can stop anywhere.
- **Old values come from the graph's history.** A retraction reads the old revision, so no output is stored.
- **A watch is a subject and a mask of properties.** One watch covers a vertex's properties, and one covers a
  vertex's edges with all of theirs. A ranking of 1,090 paths holds 68 watches.
- **A hop that has found a large share of a label watches the label.** A million paths take 5,900 watches.
- **A ranking keeps its rows and some spares**, and only counts the rest.

## Measurements

One thread replayed a quarter of the freight workload's consoles (20M edges, 40,000 consoles: 61,492 views)
against the real graph, ten commits a batch, with no sockets. A seventh of the views were checked against fresh
reads at the end. That harness was not kept, and `scripts/cliffs` replaces it. The machine, a 32-core AMD EPYC, was shared and at a load of 15 to
90, so times are good to about a third. Heap is measured, with compact headers, and leaves out the watch index.

| Panel | First evaluation | Heap | Watches | One advance |
| --- | ---: | ---: | ---: | ---: |
| my loads with their trucks (24 rows) | 18 µs | 5.7 KB | 50 | 7 µs |
| my trucks: OPTIONAL MATCH and collect() | 31 µs | 14 KB | 42 | 12 µs |
| depots over capacity (12,000 loads) | 4.6 ms | 337 KB | 12,502 | 11 µs |
| reroutes (1,090 paths, top 10) | 324 µs | 11 KB | 68 | 10 µs on a hot commit |
| worst delays (1M paths, top 10) | 284 ms | 536 KB | 5,886 | 3 µs |
| all 61,492 views | 7.7 s | 484 MB | 4.3M | 10 µs a commit |

| Change | First evaluations | View work for each commit |
| --- | ---: | ---: |
| As first written, `fd2a984` (wall time, at a load of 90) | 20.1 s | 28 µs |
| Fewer objects for each advance, `c7535b0`; far vertices fetched a leaf at a time, `045793c` | 10.6 s | 20 µs |
| Huge pages for the heap and the graph | 8.2 to 9.3 s | 11 to 13 µs |
| A rank on each sorted row, `842f58d` | 7.7 to 9.2 s | 9.5 to 10 µs |

The profile is now flat, and nearly all cache misses: a view is cold each time it is woken.

`core/view/benchmark` times one small change for each operator, with the diff of the result, on 1,000 and on 100,000
input rows. Over its 24 queries the counted work is the same at both sizes, within 6%. The time is 1.2 to 11 µs at
the small size, and 0.9 to 2.8 times that at the large one, where the data has left the cache.

| 100,000 rows, best of nine | One-off read | As a view |
| --- | ---: | ---: |
| three properties, sorted | 24 ms | 25 ms |
| two hops | 34 ms | 71 ms |
| OPTIONAL MATCH | 100 ms | 146 ms |
| whole vertices | 57 ms | 195 ms |

## Wrong guesses

- We expected operators to dominate a first evaluation. One cache miss for each path, to check the far vertex's
  label, was 41% of it.
- An index was taken to find the square root of its label. For a status with three values, that would make views
  start from the status and not from their own id. We found it by reading the code; the planner now samples.
- Work was counted by rows. One row with a long string or list ran for over 20 s inside the limit, and could
  have filled the heap. Long values now count by size, and one slice has a limit of its own.

What came next is in [view-state.md](view-state.md) and [query-cliffs.md](query-cliffs.md).
