# Sharing parts of views

Equal views are shared whole. Two things that unequal views have in common cost enough to share as well. Figures
are from the single-threaded replay described in [view-engine.md](view-engine.md), on a shared machine.

## One aggregate, many thresholds

In the retail workload each console filters one count over all sales by a threshold of its own. At 5M edges the
count has 5,556 groups. We ran 20,000 commits, ten a batch, against three designs.

| Design | Views | First evaluations | Heap | For each commit |
| --- | ---: | ---: | ---: | ---: |
| Whole views only | 61 | 17 s | 91 MB | 202 µs |
| The same, scaled up | 4,983 | 1,400 s | 7.4 GB | 16,000 µs |
| A shared part that wakes all its dependents (`fd2a984`) | 4,983 | 0.45 s | 5.0 MB | 1,269 µs |
| **A shared part, with dependents sorted by threshold** (`c03bf19`) | 4,983 | 0.42 s | 5.1 MB | 13 µs |

The first row is the engine with `Split.of` returning null. The second is arithmetic. The third was timed
on the later code, with the harness waking every dependent.

We had thought that sharing was a matter of memory, and stopped at the third row. The first profile of retail
didn't finish: 2.5 µs for each of 5,000 views in every batch is more than a core at 1,000 commits/s. `Dependents`
visits 18 of them in a batch.

The part also reads the properties that its dependents need, as in `WHERE total > d.capacity * $x`. Otherwise each
dependent would keep and watch every group. And a dependent holds no version of the part: one that sleeps would
keep an old version alive, and 10,000 sleepers could hold 10,000 copies after all.

A query is split only if its first half doesn't start from an id or read the clock, and its second half has a
parameter of its own. Most aggregates from an id belong to one console, and splitting them would double their views.

## The hop out of a hub

A hot freight commit closes or opens one hub. Each of 5,243 rankings then walks the same 33 routes, which was half
of its cost.

| Design | For each view: median of 20 hot commits (range) |
| --- | ---: |
| Each view walks the graph (`842f58d`) | 14.0 µs (12.9 to 16.9) |
| **The plan remembers the last hub that was walked twice at one revision** (`390f708`) | 10.4 µs (8.8 to 19.0) |

The two ran side by side. The second also has a change of three lines that fetches a leaf's rows together before a
large merge, which we didn't time apart.

We didn't build the hop as a view of its own. It would hold a row for every route of every depot that any view
passes, to save a walk that a view needs only when a depot changes. The memo holds one vertex for each plan, and is
never invalidated, since it names its snapshot. It doesn't help first evaluations, which come at different revisions.
