# The baseline

The baseline, commit `b149c5cf3199`, is the first that ran the whole job on a real cluster. Later
versions are timed against it.

```sh
EDGES=2000000 CONSOLES=4000 RATE=10000 REPLICAS=2 WARMUP=10 NODE_CORES=0-23 BENCH_CORES=24-31 bench/run
```

That is 3 voters and 2 replicas, all serving, for 60 s after 10 s of warm-up, on a 32-core AMD EPYC virtual
machine that ran nothing else. The third run adds `KILL=leader`. Times are in ms.

| run | fresh p50 / p99 | ack p99 | worst hot | first snapshot p99 | checked | violations | consoles lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.7 / 13.1 | 9.4 | 38.9 | 922 | 3,557 | 0 | 0 |
| 2 | 3.8 / 14.6 | 11.0 | 56.1 | 998 | 3,459 | 0 | 0 |
| leader killed halfway | 4.0 / 21.2 | 26.5 | 36.5 | 805 | 3,470 | 0 | 0 |

In the third run no acknowledged commit was lost, the longest gap in acknowledgements was 157 ms, and the 787
consoles that moved were fresh after 500 ms. The five nodes used 7.9 cores, and 1.4 to 2.0 GiB each.

## What it could not do

At 20M edges, 40,000 consoles and 30,000 commits/s (`MEASURE=40 bench/run`) it collapsed: 2,400 pushes/s, a
median `fresh_ms` of 31 s, and no console at the last revision after the load had stopped. No answer was
wrong. Our first guess was the collector. The cause was that each chunk of views handed to a worker scanned
history again for what it had missed, so the cost of catching up grew with the lag.

Property tests written minutes later found two rare wrong answers in this commit's live engine. `2ce8237`
fixes them and the collapse, so use the baseline for timing only.
