# Figures of 0.11.0

This repeats [the figures with churn](figures-with-churn.md), on the same rig, after the work on pacing and healing. No run had a violation. The runs of the main job came before flow control's last two changes, and [the late runs](#late-runs) came after them.

## The main job

`c74b3af0` took turns with 0.10.0 on seed 83, and `2820aa9e` on seed 85. The last column is the seconds for which the host kept the machine's cores waiting, in a turn of both workloads.
The host was far busier than in earlier runs, so only the quiet rows can be compared. Times are in ms.

| Build | Control room: p50, p99 | Commits/s | Help desk: p50, p99 | Commits/s | Host, s |
| --- | --- | ---: | --- | ---: | ---: |
| 0.10.0 | 2,329, 3,342 | 30,365 | 33, 360 | 29,991 | 55 |
| `c74b3af0` | 20, 58 | 30,002 | 23, 207 | 29,999 | 10 |
| 0.10.0 | 13, 54 | 30,001 | 27, 1,435 | 29,784 | 68 |
| `c74b3af0` | 2,029, 2,951 | 30,045 | 171, 7,635 | 24,381 | 143 |
| 0.10.0 | 20, 238 | 30,290 | 6,517, 24,396 | 27,540 | 538 |
| `c74b3af0` | 5,698, 7,766 | 28,230 | 8,221, 10,789 | 28,279 | 578 |
| 0.10.0 | 29,393, 37,487 | 19,718 | 9,568, 19,481 | 24,280 | 1,722 |
| `2820aa9e` | 24,920, 29,114 | 19,792 | 13,910, 21,398 | 23,140 | 989 |
| 0.10.0 | 14,115, 20,136 | 20,699 | 969, 16,024 | 27,717 | 534 |
| `2820aa9e` | 41, 1,534 | 31,576 | 48, 329 | 30,001 | 167 |

`c74b3af0` [refused commits](flow-control.md#what-full-size-showed) in every run. `2820aa9e` refused none in the turn in which the host could carry the load. No group was paced.
On the busiest host, the help desk's pushes came 1.3 s after their acknowledgements, against 24 to 26 s on 0.10.0, which also lost 15,977 consoles once.

## Where the time goes

This is the quiet turn of `c74b3af0`. Cores are those of all four nodes, of 24.

| Phase | Took | Limit, and how we counted it | Typical, slowest 1% | Cores | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Control room, a push | all 30,000 commits a second, on 18.9 cores | 7 ms, a quorum's flush, and about 5 cores | 20, 58 | engine 5.7, sockets 5.3, applying, feed and Raft 4.0, deciders 1.7, opening 1.0, collector 0.6 | 37 ms of the 58 are the way to the acknowledgement |
| Help desk, a push | the same, on 20.1 cores | the same | 23, 207 | engine 7.1, sockets 4.8, opening 3.8, applying, feed and Raft 2.5, collector 1.2 | the engine, since the acknowledgement takes 85 |
| The worst hot commit | 574 and 716 ms | 45 ms, a bare broadcast | | not profiled | |
| Connecting 40,000 | 7.6 and 16.9 s | 6 to 8 s, our estimate of the generator's own | not kept | | the help desk plans 10,000 texts |

## Late runs

`857a22af` has the release's engine. It ran on seed 86 with [policies](cheap-policies.md), in turn with `--sees-all`, which sends the same and applies none. Each first run shared its turn, and so its figure for the host, with the help desk's.

| Workload | p50, p99 | Commits/s | Worst hot commit | Connect, s | Cores | Engine | Opening | Views, MB | Host, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| control room, seeing all | 18, 538 | 30,500 | 1,147 | 8.2 | 19.6 | 5.72 | 0.82 | 1,714 | 79 |
| under policies | 15, 66 | 30,005 | 468 | 7.3 | 19.4 | 6.15 | 0.83 | 1,790 | 4 |
| seeing all | 12, 48 | 29,999 | 359 | 7.0 | 18.7 | 5.53 | 0.80 | 1,713 | 1 |
| under policies | 14, 77 | 30,001 | 477 | 7.6 | 19.4 | 6.12 | 0.83 | 1,791 | 1 |
| seeing all | 12, 74 | 29,999 | 292 | 7.6 | 18.8 | 5.60 | 0.82 | 1,715 | 1 |
| under policies | 15, 86 | 30,005 | 479 | 7.5 | 19.5 | 6.21 | 0.84 | 1,789 | 1 |
| help desk, seeing all | 8,327, 14,230 | 26,009 | 23,495 | 17.9 | 22.9 | 5.61 | 8.10 | 4,342 | 79 |
| under policies | 227, 4,106 | 30,013 | 58,589 | 31.5 | 23.1 | 5.36 | 8.75 | 9,038 | 4 |

Policies cost the control room 0.7 cores in the two quiet pairs, and flow control refused none of its commits. The help desk did not fit the rig either way, because of [one panel](filtering-by-parents.md).
So we ran the plain help desk on seed 87, to see whether the last commits had hurt it. Its p99 was 436 and 95 on `2820aa9e`, against 366 and 146 on the final commit, which shows no difference.

[The figures of 0.11.1](figures-0.11.1.md) and [those of row views](row-views-at-full-size.md) have more runs of the release itself.

## What stands in the way

- **The control room costs what it did.** The help desk connects in 15 to 22 s, against 20 to 30, and its views take a tenth less memory.
- **A control room that ends its warm-up 3 s behind never catches up, on either build.** Its pushes then double, and its failed guards treble. Commits that overtake each other probably make the workload itself dearer. We did not isolate that.
- **Retail just over capacity ends about 7,000 of its 8,000 groups, on 0.10.0 and now.** 0.9.3 ended none, in three runs that were not in turn with these. The cause is not traced. `fresh_ms` hides it, so read `resyncs`.
- **Row views reach 0.8 of the operators' work only on the control room,** [after widening too](narrowed-row-views.md). They stay for now, since that workload's p99 was 0.3 to 1.6 s without them, and the help desk opens in 0.6 of the time.
