# Figures with churn

This repeats [the account of where the time goes](where-the-time-goes.md) after the work on churn, loading and policies.

## How it was run

Three voters and a replica shared 24 cores of a 32-core AMD EPYC virtual machine with 128 GiB and one disk. The generator had the other 8. There were 40,000 consoles with names, tokens and TLS, and 30,000 commits a second.

```sh
SECURE=1 NODE_CORES=0-23 BENCH_CORES=24-31 WORKLOAD=folder/ MEASURE=30 bench/run --change-panels 4000 --replace 400
```

Each build used its own generator, and the new one needs a third less CPU to connect. So a part of the gain in connecting is the instrument's. No run had a violation. Times are in ms unless a unit is given.

## 20M edges

The control room with seed 72 ran three times on 0.9.3, in turn with `a3e27471`. The other workloads ran once each, on the new build only. The last column is the time for which the host kept the machine's cores waiting,
which for the new build covers both workloads of its turn.

| Turn | Build and workload | p50 | p99 | Commits/s | Cores | Worst hot commit | Changed panel, p99 | Connect, s | GiB | Host, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 0.9.3, control room | 14,623 | 25,575 | 21,963 | 20.2 | 16,515 | 389 | 13.4 | 5.7 | 197 |
| 2 | | 10,265 | 12,878 | 24,595 | 20.5 | 11,739 | 246 | 12.6 | 5.8 | 32 |
| 3 | | 4,162 | 5,132 | 28,040 | 21.4 | 5,317 | 296 | 10.4 | 5.8 | 1 |
| 1 | new, control room | 3,133 | 3,742 | 30,490 | 20.1 | 4,002 | 179 | 8.4 | 9.9 | 402 |
| 2 | | 14 | 70 | 30,000 | 19.1 | 333 | 55 | 7.6 | 10.7 | 25 |
| 3 | | 13 | 49 | 30,000 | 19.2 | 390 | 53 | 7.2 | 9.7 | 4 |
| 1 | new, help desk | 1,419 | 17,662 | 27,868 | 22.0 | 69,206 | 39,584 | 29.3 | 9.3 | 402 |
| 2 | new, arena | 7.6 | 33 | 30,003 | 15.4 | 262 | 43 | 11.8 | 7.2 | 25 |
| 3 | new, freight | 6.3 | 17 | 30,000 | 13.5 | 213 | 15 | 7.8 | 5.9 | 4 |

**In the turn with a busy host, the new build fell behind too.** So it has too little to spare. The help desk then moved consoles 85,000 times, and 87 changes of a panel were refused because their group was gone.
Every run of the control room had 7 to 91 commits fail with ["Event exists"](event-exists.md).

These are the cores of all four nodes in the control room's third turn. The floor for a push is 7 ms, a quorum's flush, and we estimate that for all the work at about 5 cores.

| Threads | 0.9.3 | New | Budget |
| --- | ---: | ---: | ---: |
| engine | 7.1 | 5.9 | 4.3 |
| sockets | 4.8 | 5.1 | 3.5 |
| deciders | 2.4 | 1.6 | 1.8 |
| opening | 1.9 | 0.9 | 0.8 |
| collector | 1.6 | 0.7 for the young generation | 0.9 |
| applying, the feed and Raft's network | 2.8 | 4.0 | 4.5, with the rest |

An earlier build, `48d97fc4`, ran once in turn with 0.9.3 on seed 71:

| Workload | p99 on 0.9.3 | p99 | Cores | Worst hot commit | Connect, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| control room | 13,378 | 74 | 19.7 | 509 | 7.8 |
| help desk | 22,987 | 235 | 20.7 | 1,103 | 21.8 |

On the arena both builds lost over 36,000 consoles, because of [a bad plan](bugs/small-sample-of-edges-chose-a-dear-plan.md) that has since been mended.

## 200M edges

This is the control room on `9a8fef29`, with 113M vertices and a checkpoint of 7 GiB. Each row is one run unless it lists more. The host stole 0.04 cores in the plain run, and 0.4 and 0.9 before the two kills.

| Phase | Took | Limit, and how we counted it | Half, 90%, last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Import 22 GB of JSON | 71 s, in 10 GiB | 40 s: its 964 core-seconds on 24 cores. Inflating one gzip stream takes about as long | one process | reading 46 s, sorting and matching 14, building 3, writing 4 | |
| Start a cluster on that folder | 107, 84 and 94 s | about 25 s: three copies at the 0.9 GB/s of a like disk | in the first run, the followers after about 70 s and the replica after 107 | 13 s to load the first voter, 51 for two copies and their loads, and 38 for the replica's | the replica can't begin until a quorum is ready |
| Connect 40,000 | 8.4 to 8.9 s | 6 to 8 s is our estimate of the generator's own | not kept | | |
| **The main job** | **all 30,000 a second, on 15.1 cores** | 7 for a push, a quorum's flush | **7 typical, 236 for the slowest 1%** | sockets 4.2 cores, applying 2.7, the engine 2.4, the feed and Raft 2.1, deciders 1.5, opening 1.0 | the commit's own way: 263 to its acknowledgement. We did not find why |
| Kill the leader | all fresh after 4.8 s | 0.8 s | p99 2,556 over the minute | | 12,000 consoles moved |
| Kill a follower | all fresh after 3.5 s | | p99 2,910 | | the same |
| The killed voter, started 5 s later | ready after 44 and 47 s | 1 s to read its checkpoint | | about 20 s until it had loaded and saw the leader, and 20 to replay and catch up | one thread applies |

A commit at this size makes a quarter of the pushes that it does at 20M edges, so the engine has less to do. The largest node took 21 GiB.
In each run with a kill, one or two commits failed with ["Event exists"](event-exists.md). The first was sent in the warm-up, long before the kill, and we did not trace it.

## What it shows

- **On a quiet host the collapse has ended, and most targets are still missed.** They are a p99 of 50 on 17 cores at 20M edges, and of 100 at 200M, with 200 for a hot commit and 6 s to connect.
  Freight and the arena met the first two, in one run each.
- **The sockets cost no less,** in spite of fewer heartbeats.
- **Small batches cost more than large ones.** Once commits no longer queued, the feed, Raft and applying rose from 2.7 cores to 4.2 in the control room. Nothing has yet been done about their fixed cost.
- **The help desk is short of cores for opening,** which took 4.5 of them.
- **A cluster's start is now mostly copying,** and a voter's return half loading and half applying.
