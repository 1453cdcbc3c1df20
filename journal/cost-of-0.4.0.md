# What the fixes of 0.4.0 cost

Each file in `bugs/` says what its fix cost in formats and availability. Few were timed alone, so this page has the whole.

## Freight

Release 0.3.0 and the build with nearly all the fixes ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else.

```sh
SEED=7 WARMUP=10 MEASURE=20 NODE_CORES=0-23 BENCH_CORES=24-31 WORKLOAD=freight EDGES=4000000 CONSOLES=10000 RATE=30000 bench/run
```

Its host was busy, and the time that the machine's cores waited for the host's explains more than the build does. So the runs are in that order.

| Build | Waited for the host, s | `ack` p50 and p99, ms | `fresh` p50 and p99, ms | Worst hot commit, ms | Cores, all nodes |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 0.5 | 3.2, 8.8 | 4.4, 12.8 | 53 | 9.3 |
| new | 10 | 3.4, 10.0 | 4.7, 15.3 | 54 | 9.4 |
| new | 51 | 4.6, 21.5 | 6.6, 31.3 | 98 | 10.8 |
| 0.3.0 | 79 | 4.4, 27.0 | 6.5, 39.5 | 92 | 10.4 |
| new | 175 | 8.2, 18.5 | 11.2, 26.2 | 95 | 11.1 |
| 0.3.0 | 711 | 21.1, 64.8 | 29.7, 87.4 | 138 | 10.7 |

No run had a violation or lost a console. The best runs differ by 2% in cores and 20% in the p99 of `fresh`, which these runs can't tell from noise.
Freight has no Cypher writes and no claims, so the costs of the log's deep stack, its memory meter and checking permissions first are not measured.

## The follower

[Its median latency about doubled](bugs/own-edge-property-wiped.md), and a backlog goes faster.
