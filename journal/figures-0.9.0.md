# The figures of 0.9.0 at full size

The machine and the sizes are [those of 0.8.0](figures-0.8.0.md). Times are in ms, and no run that gave a report had a violation. Hiring, drive, tunes and solar were
[written by a model from the manual alone](four-new-workloads.md), and the engine has been tuned on them since.

## `1f9fd559` in turn with 0.7.0

These ran at `WARMUP=12 MEASURE=18 PATIENCE=30`. The host took 1,645 s of CPU from 0.7.0's first round and 918 from the new build's, and at most 37 from the others. The help desk and tunes ran in that first round.

| Workload | Build | `fresh` p50 | `fresh` p99 | `ack` p99 | Worst hot | Untouched p99 | Connecting, s | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| freight | 0.7.0 | 1761, 4.4, 4.6 | 9019, 16, 19 | 2814, 11, 11 | 26083, 123, 162 | 9052, 113, 104 | 22, 7.6, 8.5 | 13.7, 10.3, 10.7 | 3.8, 3.2, 3.2 |
| | new | 52, 4.4, 4.3 | 194, 11, 11 | 135, 9.0, 8.9 | 651, 148, 143 | 320, 28, 30 | 18, 6.9, 7.3 | 10.6, 9.6, 9.5 | 3.2 |
| control room, Cypher, with names and TLS | 0.7.0 | | no report in 70 s | | | | over 30 | | 7.4, 8.7, 8.7 |
| | new | 12, 11, 16 | 58, 73, 188 | 50, 71, 177 | 263, 193, 261 | 127, 120, 160 | 10.5, 10.3, 10.4 | 17.9, 18.9, 19.2 | 5.4, 5.3, 5.4 |
| help desk | new | 7.6 | 37 | 14 | 609 | 108 | 19 | 14.6 | 5.8 |
| hiring | new | 9.1 | 71 | 59 | 189 | 127 | 16 | 17.2 | 6.8 |
| solar | new | 24 | 118 | 35 | 357 | 203 | 11 | 21.2 | 6.8 |
| tunes | new | 564 | **10,985** | 145 | 41,124 | 12,943 | 13 | 22.8 | 7.1 |

**Tunes still collapses on four nodes.** It shed 24,957 consoles, which were all fresh again after 29 s. Both its runs were on a busy host, but on one node its best p99 was 560.
The arena and drive were not timed on this build, nor was anything at 200M edges, and the comparison with other systems was not repeated.

| Target | Result | Cause of the miss |
| --- | --- | --- |
| p99 of 15, on 10 cores or 13 with Cypher, in 4.5 GiB | met only on freight | [an advance's cost is flat](cost-of-an-advance.md), so the others leave few cores for a burst. [Room for garbage](collector.md) adds memory |
| peaks of 45,000 and 80,000 Cypher commits a second | [met](settling-on-slices.md) | |
| hot commit of 75, and 25 for untouched groups | missed | [its views and sockets need more CPU than is spare](slowest-pushes.md) |
| with churn, 100 for a changed panel and 25 for others | 72 and 54 | the cores are nearly full |
| all connected in 4 s | 7 to 19 | [first evaluations](opening-a-group.md) |
| fresh 1 s after a kill or in a rolling restart | 1.4 and 3.0 s | the same, on the nodes that take the consoles |
| p99 of 100 on 100 one-core replicas with 1,000 consoles each | 270 | [the slowest machines fill their core](many-small-nodes.md) |

## A survey of `9188b4d0`

These are single runs, from before most of the work on rankings and totals. The host took 95 s of CPU from the first four, 320 from the next four and 7 from the rest.

| Workload | `fresh` p50 | `fresh` p99 | `ack` p99 | Worst hot | Cores | GiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| control room, Cypher, with names and TLS | 24 | 80 | 66 | 267 | 20.0 | 5.3 |
| help desk | 8.7 | 103 | 21 | 918 | 16.9 | 5.8 |
| retail | 231 | 1,279 | 250 | 1,282 | 15.0 | 2.9 |
| hiring | 9.1 | 131 | 106 | 292 | 17.8 | 6.8 |
| drive | 5.8 | 17 | 14 | 103 | 13.6 | 7.7 |
| tunes | 10,568 | **35,881** | 1,715 | 64,586 | 20.5 | 6.3 |
| solar | 41 | 327 | 106 | 323 | 20.6 | 6.8 |
| control room, plain, with churn | 11 | 54 | 32 | 569 | 19.1 | 5.0 |
| freight | 5.0 | 12 | 9.6 | 164 | 10.6 | 3.2 |
| social | 3.7 | 59 | 12 | 269 | 6.0 | 3.1 |

Tunes collapsed, and shed most of its consoles. With churn, a changed panel had a p99 of 72. On freight, the longest that a console was stale was 1,445 after the leader was killed,
and 306, 3,048 and 2,167 in three steps of a rolling restart. The target for both is 1,000.

## `8b0e0e11` in turn with 0.8.0

We suspected that having fewer threads for hot commits had slowed these two. The build was that commit with a few later changes to rankings. Each cell lists three runs.

| Workload | Build | `fresh` p50 | `fresh` p99 | Worst hot | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- |
| social | 0.8.0 | 3.7, 3.7, 3.6 | 70, 63, 63 | 310, 345, 284 | 6.2, 5.9, 5.8 | 3.0 |
| | new | 3.6, 3.2, 3.4 | 58, 51, 55 | 320, 287, 381 | 5.9, 5.4, 5.7 | 3.0 |
| | with eight such threads | 3.7, 3.5, 3.5 | 51, 57, 56 | 345, 300, 290 | 6.0, 5.6, 5.7 | 3.0 |
| retail | 0.8.0 | 111, 95, 48 | 433, 1356, 193 | 477, 1027, 303 | 15.2, 14.7, 15.0 | 1.8 to 1.9 |
| | new | 75, 76, 58 | **1533, 868, 808** | 271, 616, 563 | 15.1, 14.7, 14.9 | 3.1 to 3.3 |
| | with eight such threads | 112, 73, 81 | 1650, 239, 1297 | 2365, 283, 2433 | 14.9, 15.2, 14.7 | 3.1 to 3.2 |

The threads make no difference. Social's tail is one commit that deletes a post with over 100,000 likes.

## Retail's tail was mostly the generator's

Its bad runs had more pushes and quicker acknowledgements than its good ones. We first blamed a shared part that stops at each open cut, and gathered those cuts into one move. The p99 went from 1,363 to 1,136, so we took that out.
Then we looked at the generator. It holds 4,000 consoles in one process, whose one parsing thread was full, with 56 MB waiting in its sockets. The more pushes a node makes, the worse that reads.

With `--hosts 3`, two pairs in turn on a slower machine gave a p99 of 93 and 116, against 146 and 86 for 0.8.0. **So retail is no faster than before, and still misses its 50.**
No user gains from this, and all earlier figures for retail are in doubt. We left the generator's default alone, so that figures stay comparable.

## The closing check

On `96a7a8b1`, `testing/audit/full` saw no breach in 83,059 revisions and 142,956 pushes, and each check caught its planted bug. The soak stayed level for 30 minutes on the same code.

## The tests under starvation

Two runs of all tests, beside other work at a load of about 150, failed the audit. In one a costly console ended 8 s behind. In the other, five nodes on four cores were not ready within 60 s,
and the aborted run's model lacked the last, unanswered commit. A new voter also once failed to catch up, and was refused. We changed no limit for any of these.
