# What the changes of 0.5.0 cost

On Freight, nothing that these runs can tell from noise.

## Freight

Builds of 0.4.0 (`d324d17d`) and 0.5.0 (`89ed3f95`) ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else.

```sh
SEED=7 WARMUP=10 MEASURE=20 NODE_CORES=0-23 BENCH_CORES=24-31 WORKLOAD=freight EDGES=20000000 CONSOLES=40000 RATE=30000 bench/run
```

Its host was shared, and the p99 of `fresh` follows the time that the machine's cores waited for the host's more closely than it follows the build. So the runs are in that order.
The wait is over the whole run, loading included. The run that waited longest was the first, which also generated the workload.

| Build | Waited for the host, s | `ack` p50 and p99, ms | `fresh` p50 and p99, ms | Worst hot commit, ms | Cores, all nodes |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 3.4 | 3.4, 10.1 | 4.6, 13.7 | 143 | 11.3 |
| 0.4.0 | 7.4 | 3.5, 9.9 | 4.7, 14.7 | 136 | 11.5 |
| 0.4.0 | 10.9 | 3.6, 10.9 | 4.8, 15.8 | 157 | 12.0 |
| 0.5.0 | 11.9 | 3.8, 12.5 | 5.3, 17.5 | 150 | 12.4 |
| 0.5.0 | 13.5 | 3.6, 11.5 | 4.8, 16.1 | 137 | 11.5 |
| 0.4.0 | 29.2 | 3.7, 17.4 | 5.0, 26.0 | 164 | 12.1 |

Every run kept up 30,000 commits a second. No run had a violation or lost a console.
For each figure in the table, the median of 0.5.0 lies within the range of 0.4.0. Runs of one build differ by up to 9% in cores and 65% in the p99 of `fresh`, so a small cost would not show.

Each run measured 20 seconds, with two hot commits and no failure of a node. Freight has no Cypher writes and no claims, so their costs are not measured.
The graph is five times that of [the runs for 0.4.0](cost-of-0.4.0.md), with four times the consoles, so the two tables can't be compared.
