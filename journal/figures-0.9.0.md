# The figures of 0.9.0 at full size

The machine and the sizes are [those of 0.8.0](figures-0.8.0.md). Times are in ms, and no run that gave a report had a violation. Hiring, drive, tunes and solar were
[written by a model from the manual alone](four-new-workloads.md), and the engine has been tuned on them since.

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

## The tests under starvation

Two runs of all tests, beside other work at a load of about 150, failed the audit. In one a costly console ended 8 s behind. In the other, five nodes on four cores were not ready within 60 s,
and the aborted run's model lacked the last, unanswered commit. A new voter also once failed to catch up, and was refused. We changed no limit for any of these.
