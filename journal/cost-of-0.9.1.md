# What the fixes of 0.9.1 cost

Three voters and a replica shared 24 cores of a 32-core AMD EPYC virtual machine, and the generator had the other 8. The workload was the control room in Cypher at full size, with seed 11, names and TLS.
The builds took turns at `SECURE=1 WARMUP=12 MEASURE=18 PATIENCE=30 bench/run`. Times are in ms, and a cell lists the three runs in order. No run had a violation, or refused or lost a console.

| Build | `fresh` p50 | `fresh` p99 | `ack` p99 | Worst hot | Connecting, s | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.0 | 610, 11.8, 10.4 | 1,264, 56, 61 | 1,263, 51, 54 | 1,435, 195, 254 | 12, 10.8, 10.3 | 20.2, 19.0, 18.7 | 5.3, 5.4, 5.3 |
| `cffda578` | 15.5, 12.7, 10.5 | 67, 82, 72 | 61, 79, 67 | 254, 414, 196 | 10.8, 10.7, 10.1 | 19.3, 19.3, 18.9 | 5.3, 5.4, 5.4 |

The first run of 0.9.0 came straight after loading the graph, and the host took 32 s of CPU from it, against 11 at most from the others. Beside its two other runs, the fixed build's p99 is 6 to 26 ms higher, and it uses
up to 0.6 cores more. We did not trace that. `cffda578` lacks the later mends of `LIMIT`, of level 9's limits and of the notices of lag. Freight was not timed, nor was any workload with constraints.

## Checks that were changed

- An old script wants the follower to go on past a `bytea` of 9 MB, and a newer one wants it to stop at any value that fits no vertex. Both can't hold. The follower stops, and a tester who had not written the fix agreed.
- The fix for missing notices of lag broke `KnownWatchFaultsTest`, and its author gave that test a faster socket. That was undone, and the system now passes the test as it was.
- A run of CI at a machine load of 250 failed the audit and one test of the follower. The audit's record ends with a node that was not ready in 60 s, so its model lacked the commits that were never answered. The follower got no answer in 10 s. No limit was changed.
