# What the fixes since 0.9.0 cost

Three voters and a replica shared 24 cores of a 32-core AMD EPYC virtual machine, and the generator had the other 8. Both workloads were at full size, with seed 41. The control room was in Cypher, with names and TLS.
The builds took turns at `WARMUP=12 MEASURE=18 PATIENCE=30 bench/run`. Times are in ms, and a cell lists the three runs in order. No run had a violation, or refused or lost a console.

| Workload | Build | `fresh` p50 | `fresh` p99 | `ack` p99 | Worst hot | Connecting, s | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| freight | 0.9.0 | 15, 4.8, 4.5 | 70, 16, 12 | 56, 13, 9.8 | 294, 169, 155 | 10, 7.5, 7.2 | 11.3, 10.0, 9.5 | 3.2 |
| | `b1d9f7c5` | 5.3, 4.7, 5.4 | 17, 12, 15 | 14, 10, 13 | 200, 154, 194 | 8.2, 7.5, 8.5 | 10.7, 10.1, 10.8 | 3.2, 3.2, 3.1 |
| control room | 0.9.0 | 13,165, 11, 13 | 15,811, 64, 75 | 15,761, 58, 71 | 15,016, 224, 287 | 15.9, 11.6, 11.5 | 16.1, 19.1, 19.2 | 5.6, 5.7, 5.7 |
| | `b1d9f7c5` | 34, 22, 15 | 317, 119, 87 | 310, 106, 70 | 573, 258, 230 | 13.2, 12.0, 12.7 | 19.9, 19.3, 19.2 | 5.7, 5.8, 5.7 |

The first turn of 0.9.0 came straight after loading the graphs, and the host took 693 s of CPU from it. Its control room fell behind, and 61 commits were refused, such as one that created an event whose id existed. We did not trace those.
The host took 6 and 9 s from the other turns of 0.9.0, and 29 to 44 s from each turn of the fixed build, so the comparison favours 0.9.0.

Beside those two turns, freight's p99 is about the same, and it takes up to 1.3 cores more. The control room's p99 is higher in every run, by 12 to 253 ms. We did not trace that, and can't tell how much of it is the host's.

`b1d9f7c5` lacks the later fixes for queries with no parameters and for `MERGE` under a policy. It has two changes to lists and chains that were then undone. No workload with constraints was timed.
