# Figures of 0.11.1

The rig and the command are those of [the figures with churn](figures-with-churn.md#how-it-was-run): 40,000 consoles with names, tokens and TLS, 30,000 commits a second, and four nodes on 24 cores.
No run had a violation, or a refused or lost console. Times are in ms unless a unit is given, and cores and memory are those of all four nodes.

"Host" is the seconds for which the host kept the machine's cores waiting during a turn, with its start. Each table of a new seed ran on another machine of the same kind, and their speeds differ.
Every run of the control room at 20M edges had commits fail with ["Event exists"](event-exists.md): 1 to 9 where it kept up, and up to 234 where it fell behind. The exception is 0.9.3's first, in which 715,883 failed for reasons that we did not count.

## The main job

This is `8bfc5f63` on seed 96, in three rounds. Only small mendings came after it. The control room took turns with 0.9.3, which used its own generator. There was no time for a third run of the arena and freight.
The two help desks of a round share a figure for the host, and so do the arena and freight.

| Workload | p50, p99 | Commits/s | Worst hot commit | Changed panel, p99 | Connect, s | Cores | Engine | Opening | Views, MiB | Host, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| control room on 0.9.3 | 59,900, 69,665 | 8,442 | 59,015 | 1,849 | 17.3 | 16.1 | 3.01 | 2.69 | | 1,111 |
| | 6,607, 9,290 | 25,779 | 7,782 | 243 | 11.4 | 21.3 | 6.69 | 2.41 | | 1 |
| | 6,291, 9,806 | 25,709 | 7,569 | 218 | 11.3 | 21.1 | 6.53 | 2.39 | | 2 |
| control room | 1,458, 2,314 | 29,418 | 2,423 | 212 | 8.7 | 19.2 | 5.55 | 0.91 | 1,687 | 36 |
| | 14, 64 | 29,973 | 345 | 58 | 7.7 | 19.3 | 5.58 | 0.94 | 1,687 | 3 |
| | 21, 97 | 30,011 | 539 | 120 | 7.7 | 19.6 | 5.84 | 0.97 | 1,686 | 18 |
| help desk | 37, 297 | 29,994 | 786 | 286 | 17.6 | 20.2 | 6.71 | 3.79 | 2,882 | 11 |
| | 25, 189 | 29,998 | 1,061 | 264 | 17.4 | 20.5 | 6.81 | 3.87 | 2,896 | 20 |
| | 20, 181 | 29,995 | 734 | 217 | 17.9 | 20.2 | 6.71 | 3.77 | 2,880 | 10 |
| help desk under policies | 29, 502 | 30,007 | 3,998 | 507 | 26.2 | 20.9 | 5.97 | 5.27 | 3,732 | 11 |
| | 33, 975 | 29,992 | 8,339 | 944 | 27.5 | 21.2 | 6.10 | 5.53 | 3,700 | 20 |
| | 22, 350 | 29,985 | 2,753 | 385 | 24.3 | 20.9 | 6.03 | 5.12 | 3,696 | 10 |
| arena | 7.0, 20 | 30,000 | 131 | 25 | 11.0 | 15.4 | 3.84 | 2.77 | 1,562 | 11 |
| | 7.6, 27 | 30,001 | 142 | 36 | 12.8 | 16.0 | 4.05 | 2.84 | 1,562 | 7 |
| freight | 6.7, 23 | 30,001 | 223 | 20 | 7.9 | 13.9 | 3.30 | 0.83 | 887 | 11 |
| | 6.2, 18 | 29,999 | 260 | 17 | 8.2 | 13.4 | 3.18 | 0.80 | 887 | 7 |

In none of its runs did 0.11.1 move a console, end a group or refuse a commit as `overloaded`.

## Against 0.11.0

`2953ac5d` took turns with 0.11.0 on seed 94, and `6bd3b3c3` on seed 95. Both sides used the new generator. No console moved, and no group was ended.

| Workload and seed | Build | p50, p99 | Commits/s | Worst hot commit | Connect, s | Cores | Engine | Opening | Sockets | Views, MiB | Host, s |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| control room, 94 | 0.11.0 | 4,053, 4,596 | 29,700 | 5,665 | 9.9 | 19.9 | 5.82 | 0.94 | 5.35 | 1,687 | 94 |
| | new | 40, 344 | 30,265 | 599 | 8.1 | 20.4 | 6.02 | 0.98 | 5.26 | 1,688 | 8 |
| control room, 95 | 0.11.0 | 18,104, 25,608 | 21,995 | 21,938 | 12.1 | 19.8 | 5.31 | 1.09 | 6.13 | 1,691 | 155 |
| | new | 13,517, 19,808 | 22,772 | 16,187 | 10.3 | 19.7 | 5.35 | 1.07 | 6.05 | 1,693 | 104 |
| | 0.11.0 | 8,487, 12,280 | 24,451 | 9,986 | 9.7 | 20.3 | 5.74 | 1.08 | 6.16 | 1,690 | 49 |
| | new | 3,535, 4,981 | 28,563 | 4,915 | 9.5 | 21.1 | 6.32 | 1.05 | 5.86 | 1,687 | 4 |
| help desk, 94 | 0.11.0 | 23, 152 | 29,999 | 525 | 15.6 | 20.6 | 7.20 | 3.75 | 4.79 | 2,740 | 1 |
| | new | 21, 128 | 30,004 | 620 | 17.3 | 20.5 | 6.98 | 3.81 | 4.79 | 2,906 | 2 |
| help desk under policies, 94 | 0.11.0 | 240, 4,420 | 30,043 | 61,473 | 31.9 | 23.1 | 5.46 | 7.98 | 3.67 | 7,397 | 1 |
| | new | 29, 888 | 29,993 | 6,664 | 25.9 | 21.2 | 6.31 | 5.29 | 4.60 | 3,679 | 2 |
| arena, 94 | 0.11.0 | 7.7, 26 | 30,001 | 155 | 10.9 | 16.4 | 4.18 | 2.95 | 4.76 | 1,597 | 2 |
| | new | 7.5, 46 | 30,001 | 170 | 11.5 | 16.1 | 4.08 | 2.94 | 4.62 | 1,595 | 1 |

The new build had the quieter host in each pair of the control room, so **those pairs show no gain**. Flow control refused 55,836, 222,306 and none of the commits in 0.11.0's three runs of it, and none, 87,182 and none in the new build's.

## Where the time goes

These are the second runs of the control room and the arena and freight, and the third of the help desks, from the first table. The limits are those that [0.11.0's figures](figures-0.11.0.md#where-the-time-goes) used.

| Phase | Took | Limit, and how we counted it | Typical, slowest 1% | Cores | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Control room, a push | all 30,000 commits a second, on 19.3 cores | 7 ms, a quorum's flush, and about 5 cores | 14, 64 | engine 5.6, sockets 5.2, applying, feed and Raft 4.5, deciders 1.6, opening 0.9, collector 0.7 | the way to the acknowledgement, whose own p99 is 39 |
| Help desk, a push | the same, on 20.2 cores | the same | 20, 181 | engine 6.7, sockets 4.8, opening 3.8, applying, feed and Raft 3.0, collector 0.9 | what follows the acknowledgement, which takes 52 |
| The same under policies | the same, on 20.9 cores | the same | 22, 350 | engine 6.0, opening 5.1, sockets 4.7, applying, feed and Raft 2.8, collector 1.4 | the same, with 148 for the acknowledgement |
| Arena, a push | the same, on 16.0 cores | the same | 7.6, 27 | sockets 4.7, engine 4.1, applying, feed and Raft 3.3, opening 2.8, collector 0.5 | half is the acknowledgement, at 13 |
| Freight, a push | the same, on 13.4 cores | the same | 6.2, 18 | sockets 5.3, engine 3.2, applying, feed and Raft 3.1, opening 0.8, collector 0.6 | the acknowledgement, at 14 |
| The worst hot commit | 345, 734, 2,753, 142 and 260 ms, in the order above | 45 ms, a bare broadcast | the median of three took 254, 97, 674, 142 and 212 | not profiled | not traced |
| Connecting 40,000 | 7.7, 17.9, 24.3, 12.8 and 8.2 s | 6 to 8 s, our estimate of the generator's own | not kept | | the help desk plans 10,000 texts |

## 200M edges

This is the control room on `4a48beee` and seed 97, with 113M vertices. One run of 60 s had the leader killed halfway, and then one of 30 s had no fault. The host kept the cores waiting for 31 and 6 s.
The earlier figures are [those from before 0.10.0](figures-with-churn.md#200m-edges), which also counts the limits. They were not run in turn with these.

| Phase | Took | Earlier | Limit | Typical, slowest 1% | Where the time went |
| --- | --- | --- | --- | --- | --- |
| Import | 70 s | 71 s | 40 s | | sorting 7 s, building 3 and writing 8; the rest is mostly reading |
| Start a cluster on that folder | 80 and 66 s | 84 to 107 s | about 25 s | | not traced |
| Connect 40,000 | 8.4 and 8.2 s | 8.4 to 8.9 s | 6 to 8 s | | |
| **The main job** | **all 30,000 a second, on 15.4 cores** | 15.1 cores, and a p99 of 236 | 7 for a push | **7.0, 27** | sockets 4.4 cores, applying 2.7, the engine 2.4, the feed and Raft 2.3, deciders 1.6, opening 1.0. The acknowledgement's p99 is 26 |
| The worst hot commit | 190 | 233 | 45 | | |
| Kill the leader | all fresh after 5.0 s | 4.8 s | 0.8 s | 12, 1,569 over the minute | answers paused for 648. Its 9,974 consoles moved, and there were 12,086 moves in all |
| That voter, started 5 s later | ready after 34.5 s | 44 s | 1 s to read its checkpoint | | not traced |

The largest node took 21 GiB. In the run with the kill, the worst hot commit took 6,357, three commits failed with `query_failed`, and 14,707 were refused as `overloaded` and sent again. The other run had no such failure or refusal.
**This one run meets the target of a p99 of 100 on 17 cores.** We don't know which change took away the earlier run's tail, or whether it was the machine's.

## Against other systems

`bench/peers/run --seconds 8` ran each case three times in turn on `22b104c1`, whose engine is still that of 0.11.0. The host was quiet, at about 1 s a turn or less.
Every system took its whole rate of writes, and none tore. [Peers](peers.md#where-the-comparison-is-uneven) says where the comparison is uneven.

| System | Consoles | Commits/s | p50 | p99 | Hot commit | Cores busy, of 12 |
| --- | ---: | ---: | --- | --- | --- | --- |
| Zero | 100 | 1,000 | 2,664, 320, 108 | 3,863, 1,122, 640 | 5,045, 1,401, 234 | 11.9, 11.8, 11.7 |
| PostgreSQL | 100 | 1,000 | 15.8, 14.6, 13.9 | 27.5, 25.8, 24.6 | 24, 23, 21 | 10.8, 10.8, 10.7 |
| Abreast | 100 | 1,000 | 2.5, 2.6, 2.3 | 6.0, 7.3, 6.6 | 8, 11, 10 | 3.1, 2.9, 2.7 |
| PostgreSQL | 4,000 | 5,000 | 161, 155, 139 | 262, 251, 221 | 244, 208, 193 | 11.5, 11.5, 11.5 |
| Abreast | 4,000 | 5,000 | 3.3, 3.1, 3.1 | 7.5, 7.1, 6.9 | 22, 20, 21 | 4.9, 4.6, 4.5 |
| Abreast | 40,000 | 5,000 | 3.8, 3.7, 3.3 | 9.6, 7.8, 6.6 | 127, 109, 98 | 5.2, 4.8, 4.5 |

Abreast's p99 is 3.9 and 35 times lower than PostgreSQL's, against 4.6 and 51 for 0.2.0. Both were slower than on that day's machine, PostgreSQL by 1.4 to 1.7 times and Abreast by 2.0.
We did not run 0.2.0 in turn, so we can't say whether any of that is ours. Zero had filled its cores, so its figures mostly tell how long the run was.

## What stands in the way

- **The arena and freight meet the target of a p99 of 50 on 17 cores. The control room and the help desk miss both halves.** Only the arena's hot commit is under 200, and no workload connects in 6 s.
- **The control room has nothing to spare.** It fell seconds behind in three of this release's six runs at 20M edges, once with almost no wait for the host. Its commits then queue, while 99% of the pushes stay within 0.4 s of the acknowledgements.
- **The help desk now fits under its policies,** with half the memory for views, after [filtering by parents](filtering-by-parents.md). Its worst hot commit still takes 3 to 8 s.
- **The other workloads cost what they did on 0.11.0.** The plain help desk's views take about 5% more memory. The sockets' cost shows no change above the noise.
- **On a busy host, 0.11.0's arena ended thousands of groups** and took 19 to 22 s for a hot commit, in [two runs](row-views-at-full-size.md). [Shedding now waits](delay-before-shedding.md).
  The stall did not come back, but it did not on 0.11.0 either once the host was quiet, so these runs don't test the mending.
