# One thread for a batch, while cores are crowded

Routing, scheduling, cuts, sleeping and waking were 40 to 50% of the engine, on each of four nodes. In full-size profiles under churn, a node's engine ran on 1.3 cores
while its threads waited 3 to 5 cores' worth for one. An ordinary batch of 30 commits woke two or three threads, and each had to fetch the engine's code into its core's cache.

## How we measured

A program played one node of the rig without sockets: 20M edges, 10,000 consoles, and every commit, replayed in blocks of 30 on the node's own threads. It had four cores of a machine that other work kept full.
The blocks came every 1.7 to 3 ms, since that machine was about half as fast as the rig. **The settings took turns every 100 blocks in one process**, for 10 to 15 s.
CPU is that of the engine's threads and the lane, in µs a commit. Latency runs from applying a commit to handing its push to the outlet. Each group of rows is one run. Nothing here ran on the whole rig.

| Workload | The coordinator advances | CPU | p50, ms | p99, ms |
| --- | --- | ---: | ---: | ---: |
| control room | up to 500 units of work, as before | 116 | 1.8 | 8 |
| | a batch of up to 2,000 units, and none of a larger one | 119 | 2.0 | 8 |
| | a batch of up to 4,000, and 2,000 of a larger one | 96 | 2.7 | 10 |
| | the first 4,000 of a batch of up to 8,000 | 89 | 3.0 | 15 |
| | the same, leaving the JSON to the lane | 92 | 3.0 | 15 |
| control room, with blocks closer together | as before | 98 | 2.0 | 13 |
| | as before, but lending in chunks eight times as large | 93 | 1.8 | 15 |
| | the first 4,000 of a batch of up to 8,000 | 82 | 3.9 | 14 |
| help desk | as before | 145 | 4.9 | 50 |
| | the first 4,000 of a batch of up to 8,000 | 132 | 5.8 | 50 |
| control room, with row views and churn | as before | 106 | 2.4 | 12 |
| | **what we built** | 90 | 3.4 | 15 |
| arena, with row views and churn | as before | 81 | 2.4 | 44 |
| | **what we built** | 75 | 2.8 | 39 |

## What we built

One thread saves 8 to 23% and costs up to two milliseconds, so it is right only when cores are short. Once more than half of the node's cores are in use, by any program,
the coordinator advances and encodes a batch of up to 8,000 units itself, and half that much of a larger one. Routing calls a quarter as many helpers.
While a burst waits, the coordinator lends as before, since the burst needs its time. A node with idle cores does exactly what it did.

The node's own effort would not do as the signal. Four nodes on one machine each use a sixth of it, and are short of cores all the same.

## What failed, and wrong guesses

- We expected larger chunks to give the same gain, since the thread that lends a lone chunk also runs it. They gave 5%. A part of the rest is that batches grew, from 32 commits to about 40.
- Routing the next batch only once the turn has ended, on the same thread, saved another 4% on the control room. It doubled the median, from 2.5 ms to 4.8, so we did not commit it.
- For a while we chased thousands of views that seemed to start over for no reason. Our program had taken the answer to a subscription for its snapshot, and began its commits while most groups were still opening.
  That did show a real cost: while first evaluations queue, [looking up their new watches](routing.md#catching-up-with-new-watches) took a fifth of the arena's engine, all on the coordinator.

## The distance to the floor

The floor is about 7 µs a commit, or less than applying it. The control room's engine still takes 2.6 times as long as applying, and the arena's 3.2.
Of the control room's, about 45% is advances, 26% routing, 12% the coordinator's books and cuts, 8% sleeping and waking, and 5% the collector's barriers.
