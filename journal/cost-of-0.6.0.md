# What the changes of 0.6.0 cost

On Freight, against 0.3.0, these runs can't tell p50, p99 or cores from noise. The p99.9 of `ack` was worse in two runs of three.
0.5.0 was not run, so the comparison covers the changes of 0.4.0, 0.5.0 and 0.6.0 together.

## Freight

Builds of 0.3.0 (`940ad490`) and 0.6.0 (`59c57a3f`) ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else.

```sh
SEED=7 WARMUP=10 MEASURE=20 NODE_CORES=0-23 BENCH_CORES=24-31 WORKLOAD=freight EDGES=20000000 CONSOLES=40000 RATE=30000 bench/run
```

Its host was shared. The runs are in order of the time that the machine's cores waited for the host's, over the whole run, loading included.
The run that waited 5.7 s was the first, which also generated the workload.

| Build | Waited for the host, s | `ack` p50, p99 and p99.9, ms | `fresh` p50, p99 and p99.9, ms | Worst hot commit, ms | Cores, all nodes |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 1.6 | 3.4, 9.7, 18.6 | 4.5, 13.2, 46.9 | 129 | 11.2 |
| 0.6.0 | 5.5 | 3.3, 10.5, 36.0 | 4.4, 14.0, 71.3 | 130 | 11.2 |
| 0.3.0 | 5.7 | 3.1, 10.0, 23.5 | 4.1, 13.2, 65.7 | 124 | 10.7 |
| 0.3.0 | 6.6 | 3.3, 9.9, 21.8 | 4.4, 13.8, 65.0 | 157 | 11.2 |
| 0.6.0 | 33.6 | 3.8, 14.3, 30.4 | 5.2, 19.7, 63.3 | 133 | 12.0 |
| 0.3.0 | 41.0 | 3.5, 10.5, 20.0 | 4.7, 14.7, 72.5 | 152 | 11.4 |

Every run kept up 30,000 commits a second. No run had a violation or lost a console.
For each p50 and p99, the worst hot commit and the cores, the median of 0.6.0 lies within the range of 0.3.0. For the p99.9 of `ack` it lies above, and for that of `fresh` just below.
The run with the worst p50, p99 and cores was one of 0.6.0, though a run of 0.3.0 waited longer for the host.
Runs of one build differ by up to 8% in cores, 50% in the p99 of `fresh` and 93% in the p99.9 of `ack`, so a small cost would not show.
Loading the graph took 47.7 to 49.7 s with 0.6.0, and 52.2 to 53.0 s with 0.3.0.

Each run measured 20 seconds, with two hot commits and no failure of a node. Freight has no Cypher writes and no claims, so their costs are not measured.
The command is that of [the runs for 0.5.0](cost-of-0.5.0.md), but those were made at another time, and the host's load varies.
