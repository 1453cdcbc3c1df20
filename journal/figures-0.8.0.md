# The figures of 0.7.0 and 0.8.0 at full size

Three voters and a replica shared 24 cores of a quiet 32-core AMD EPYC virtual machine, and the generator had the other 8. Full size is 20M edges, 40,000 consoles and
30,000 commits/s. Retail has a tenth of the edges and consoles, on 16 cores. Bookings has 2M edges, one console and no replica. The control room, the help desk, the arena and
bookings come from generators that are not in the repository. Times are in ms. No run that gave a report had a violation.

## `74cb5e1c` in turn with 0.7.0

These ran without names or TLS, at `WARMUP=12 MEASURE=20 PATIENCE=30`. A cell lists the three runs in order. No console was refused or lost.

| Workload | Build | `fresh` p50 | `fresh` p99 | `ack` p99 | Worst hot | Untouched p99 | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| freight | 0.7.0 | 4.8, 4.9, 4.6 | 16.3, 16.0, 15.6 | 12.1, 11.2, 11.0 | 154, 136, 175 | 107, 109, 151 | 11.5, 11.2, 10.6 | 3.2, 3.2, 3.2 |
| | new | 4.7, 4.7, 4.5 | 12.1, 12.0, 11.2 | 10.2, 10.0, 9.5 | 139, 158, 137 | 53, 53, 43 | 10.2, 10.0, 9.5 | 3.2, 3.2, 3.3 |
| retail | 0.7.0 | 136, 75, 121 | 441, 258, 387 | 106, 54, 124 | 633, 225, 525 | | 15.2, 15.0, 14.8 | 2.8, 2.9, 2.7 |
| | new | 186, 66, 126 | **556, 370, 467** | 326, 165, 136 | 607, 217, 524 | | 15.3, 15.2, 15.4 | 1.9, 1.8, 1.9 |
| control room, Cypher | new | 758, 8307, 14 | **1295, 8872, 85** | 1292, 8872, 78 | 1623, 9019, 201 | 1355, 8905, 107 | 21.3, 17.8, 20.0 | 5.7, 5.5, 5.7 |

**Retail's p99 is 21 to 43% worse than 0.7.0's in each pair.** Its cores are full and its acknowledgements are slower too, so we suspect that the engine's threads now crowd out the commits. It was not profiled.
The control room took 31,915, 25,799 and 30,133 commits/s, and 13, 100 and 1 commits failed. Each report's example was an `Event` that exists. The host took 324 s of CPU from the new build's second round, and at most 18 from the others.

## A survey of `56970f32`

These are single runs at `WARMUP=12 MEASURE=20 PATIENCE=45`. No console was refused or lost. Wealth, on-call, the document space and the academy were written by a model from the manual alone, and the planner has been tuned on them since.

| Workload | `fresh` p50 | `fresh` p99 | `ack` p99 | Worst hot | Cores | GiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| control room, Cypher, with names and TLS | 2,054 | 2,867 | 2,861 | 2,521 | 21.3 | 5.5 |
| control room, Cypher | 49 | 644 | 644 | 553 | 20.8 | 5.6 |
| help desk, with names and TLS | 10 | 412 | 74 | 1,439 | 19.3 | 5.1 |
| help desk | 8.7 | 411 | 51 | 1,689 | 18.2 | 4.9 |
| retail | 91 | 338 | 120 | 500 | 15.3 | 1.9 |
| academy, Cypher | 8.7 | 307 | 281 | 1,069 | 18.4 | 5.5 |
| control room, plain, with churn | 17 | 91 | 49 | 871 | 20.6 | 4.7 |
| document space, Cypher | 6.8 | 81 | 76 | 441 | 16.6 | 6.8 |
| wealth | 6.2 | 49 | 23 | 4,223 | 15.3 | 5.7 |
| social | 3.4 | 43 | 9 | 82 | 5.5 | 3.0 |
| on-call | 4.5 | 20 | 15 | 4,366 | 10.7 | 4.0 |
| arena | 5.3 | 13 | 9.4 | 77 | 10.2 | 3.4 |

With churn, a changed panel had a p99 of 177. The hot commits of the academy, wealth and on-call were [mended afterwards](ways-and-alarms.md). The help desk's was not explained.

The sections below are of earlier builds.

## In turn, without names or TLS

The builds took turns at `WARMUP=10 MEASURE=20 PATIENCE=35 bench/run`, on a graph that 0.7.0 had loaded. Every run is listed, in each build's order.
"Without" counts the consoles that were refused and never got a snapshot.

| Workload | Build | `fresh` p50 | `fresh` p99 | `ack` p99 | Commits/s | Worst hot | Untouched p99 | Connecting, s | Without | Cores | GiB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| control room, plain | 0.7.0 | 12 | 64 | 27 | 30,019 | 201 | 266 | over 35 | **9,095** | 17.5 | 8.9 |
| | | 11 | 51 | 32 | 30,009 | 121 | 165 | over 35 | **9,186** | 16.4 | 9.1 |
| | | 10 | 39 | 21 | 30,001 | 138 | 185 | over 35 | **8,966** | 16.1 | 9.0 |
| | `a6c8d28b` | 8.5 | 30 | 20 | 30,004 | 336 | 122 | 8.9 | 0 | 16.8 | 4.5 |
| | | 9.5 | 27 | 17 | 29,998 | 220 | 98 | 7.8 | 0 | 17.3 | 4.3 |
| | | 8.2 | 26 | 19 | 30,006 | 244 | 110 | 7.7 | 0 | 16.4 | 4.5 |
| retail | 0.7.0 | 164 | 619 | 110 | 30,012 | 956 | | 2.9 | 0 | 15.5 | 2.8 |
| | | 60 | 222 | 48 | 30,002 | 451 | | 2.7 | 0 | 14.9 | 2.8 |
| | | 71 | 216 | 57 | 30,004 | 321 | | 2.6 | 0 | 15.0 | 2.8 |
| | `a6c8d28b` | 73 | 268 | 72 | 30,003 | 389 | | 2.3 | 0 | 15.2 | 1.8 |
| | | 79 | 276 | 74 | 30,039 | 302 | | 2.3 | 0 | 15.2 | 1.9 |
| | | 75 | 241 | 71 | 29,997 | 357 | | 2.3 | 0 | 15.2 | 1.8 |
| control room, Cypher | 0.7.0 | | no report in time | | | | | | | 13.1 | 8.9 |
| | | | no report in time | | | | | | | 8.6 | 8.9 |
| | | | no report in time | | | | | | | 15.8 | 9.0 |
| | `3ac60731` | 12,607 | **19,120** | 18,924 | **19,838** | 14,442 | 19,743 | 9.1 | 0 | 20.4 | 4.1 |
| | | 14,098 | **21,004** | 20,873 | **19,242** | 18,711 | 22,217 | 8.7 | 0 | 19.9 | 4.1 |

- The plain control room now fits, in half the memory. Its hot commits are slower in every run, with 30% more consoles to serve.
- Retail gained memory and no speed. Two of 0.7.0's three runs beat all of the new build's at p50 and p99, so the gain in the single runs below is not confirmed.
- The control room in Cypher still misses its rate. Its runs were bounded by `LIMIT=100`, the host was busier during them, and there was no time for the new build's third.
  In the two runs, 175 and 162 commits failed. The one example that each report gave was `query_failed`, for creating an `Event` that exists. [Commits that overtake each other](event-exists.md) give that error at a small size, though these were not traced one by one.
- The help desk, the arena and the churn of panels were not timed in this way.

## With names, tokens and TLS

These are single runs of `SECURE=1 WARMUP=12 MEASURE=30 PATIENCE=45 bench/run`, and the two builds did not take turns. "Without" counts the consoles that had no snapshot after 45 s, or were ended.
Where there are any, the other figures are of a lighter load, so they can't be compared between builds.

`SECURE=1` makes a claim of every integer and string parameter. The planner then takes each such condition for a permission, and holds most rewrites and reorderings back.
That is harsher than an application that has only its user's id in the token.

| Workload | Build | `fresh` p50 | `fresh` p99 | `ack` p50 | `ack` p99 | Commits/s | Worst hot | Untouched p99 | Connecting, s | Without | Cores | GiB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| freight | 0.7.0 | 6.1 | 25 | 4.3 | 15 | 30,004 | 228 | 148 | 11.3 | 0 | 14.0 | 3.4 |
| | `1a3f8c17` | 5.2 | 20 | 3.9 | 14 | 30,001 | 250 | 104 | 11.8 | 0 | 13.3 | 3.4 |
| payments | 0.7.0 | 5.6 | 20 | 4.1 | 12 | 30,001 | 170 | 123 | 10.6 | 0 | 13.3 | 4.0 |
| social | 0.7.0 | 4.6 | 108 | 3.6 | 15 | 30,000 | 305 | 300 | 10.9 | 0 | 7.5 | 4.8 |
| | `1a3f8c17` | 4.6 | 118 | 3.6 | 15 | 29,999 | 349 | 281 | 12.3 | 0 | 7.9 | 3.6 |
| retail | 0.7.0 | 123 | 685 | 29 | 134 | 29,925 | 1,795 | | 3.7 | 0 | 15.3 | 2.6 |
| | `1a3f8c17` | 59 | 190 | 19 | 71 | 30,007 | 463 | | 2.7 | 0 | 15.0 | 1.9 |
| help desk | 0.7.0 | 4.6 | 14 | 3.4 | 9.3 | 29,999 | 145 | 84 | over 45 | **32,247** | 9.3 | 10.0 |
| | `1a3f8c17` | 5.9 | 18 | 3.8 | 11 | 30,001 | 307 | 83 | over 45 | **31,833** | 10.2 | 10.0 |
| arena | 0.7.0 | 21 | 62 | 5.6 | 15 | 30,002 | 122 | 112 | over 45 | **14,233** | 16.5 | 8.9 |
| | `1a3f8c17` | 3,865 | **10,207** | 25 | 100 | 30,001 | 17,662 | 9,413 | over 45 | **6,716** | 22.7 | 10.1 |
| control room, plain | 0.7.0 | 44 | 144 | 7.6 | 28 | 30,006 | 214 | 189 | over 45 | **9,716** | 19.0 | 9.3 |
| control room, Cypher | 0.7.0 | | no report in time | | | | | | | | 16.9 | 9.1 |
| | `1a3f8c17` | 21,676 | **32,391** | 18,432 | 31,588 | 18,452 | 22,774 | 34,931 | over 45 | **13,698** | 20.5 | 8.8 |
| bookings, at its peak | 0.7.0 | | | | | 25,714 | | | | | 5.7 | 1.7 |
| | `1a3f8c17` | | | | | 77,784 | | | | | 15.5 | 2.3 |

The arena got worse for those who were served. Smaller views let more consoles in, and the nodes then ran out of CPU with their heaps full. Nothing yet refuses a group for want of CPU.

These are the cores that each kind of thread took in all nodes together, at `1a3f8c17`:

| Workload | Sockets | Coordinators | View workers | Deciders | Feed | Apply | Collector |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| freight | 6.0 | 2.6 | 0.7 | | 0.9 | 1.0 | 0.7 |
| social | 3.3 | 0.8 | 0.1 | | 0.9 | 1.0 | 0.1 |
| retail | 3.7 | 1.9 | 5.2 | | 0.5 | 1.8 | 1.1 |
| arena | 3.6 | 2.3 | 8.7 | | 0.5 | 1.5 | 4.7 |
| control room, Cypher | 6.6 | 2.3 | 3.2 | 2.3 | 1.5 | 1.1 | 0.6 |
| bookings | 2.7 | 0.2 | 0.2 | 3.1 | 1.6 | 2.2 | 4.1 |

Only each run's eleven busiest kinds were recorded. Under TLS the socket threads are the largest cost wherever views are cheap. We had expected the views to be.

## The other scenes, on 0.7.0

These are single runs too, with names, tokens and TLS, at 20M edges.

| Scene | Result |
| --- | --- |
| freight, while 4,000 panels change and 400 consoles are replaced each second | p99 of a changed panel 190, of a joining console 231, and of other pushes 167, on 19.4 cores |
| the control room in Cypher at 5,000 commits/s, with that churn | p99 of a changed panel 1,220, and of other pushes 7,516. There were 117,351 moves, and 9,823 consoles went without |
| freight, with the leader killed | all fresh after 3.7 s. The node was ready 15 s after its start |
| freight, with the leader frozen | all fresh after 4.8 s |
| 2,500 of freight's consoles on a one-core replica | p50 15 and p99 54. They took 19 s to connect |

At 200M edges, without names or TLS, earlier runs of 0.7.0 had all consoles fresh 3.0 s after a kill and 3.6 s after a freeze.
