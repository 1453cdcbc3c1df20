# The figures of 0.3.0, with its targets and misses

[The manual](../docs/performance.md) has the method and the last run of each workload. Most are at `ad2b9e4d`. The hospital, the tracker, the network
and the generated seeds are at `c17a53a3`, and retail is at `f1d66e81`.

## Against 0.2.0

The versions took turns on one machine, three runs each. A cell gives the median and the range.

| workload | version | `fresh_ms` p99 | worst `hot_ms` | cores | GiB | advances a push |
| --- | --- | --- | --- | --- | --- | --- |
| freight | `19358fb` | 15.1 (13.8-15.9) | 124 (114-150) | 11.6 | 3.7 | 2.09 |
| freight | `ad2b9e4d` | 13.5 (12.8-13.8) | 137 (121-155) | 10.8 | 3.5 | 1.36 |
| social | `19358fb` | 94 (73-109) | 150 (147-152) | 7.4 | 4.3 | 1.50 |
| social | `8d9b154f` | 63 (61-66) | 152 (126-169) | 7.5 | 4.6 | 1.09 |

## Targets

| figure | must | best workload | worst workload |
| --- | --- | --- | --- |
| `fresh_ms` p99 | 15 | 11 | 219 |
| `ack_ms` p99 | 10 | 8.2 | 35 |
| cores, all nodes | 9 | 6.8 | 18.4 |
| a node's peak memory, GiB | 4.5 | 3.5 | 7.7 |
| advances a push | 3 | 0.7 | 2.8 |
| worst `hot_ms` | 75 | 55 | 910 |
| p99 of untouched groups during a hot commit | 25 | 45 | 364 |
| all connecting, s | 4 | 6.3 | 25 |

Retail is left out, as it runs at another size.

## Generated workloads

Seeds 120 to 139 were new, and were ranked on one thread at 2M edges. The four slowest and the second largest (the largest was among those four) then ran once at full size.

| seed | `fresh_ms` p99 | `ack_ms` p99 | cores | GiB | advances a push | candidates a push |
| --- | --- | --- | --- | --- | --- | --- |
| 134 | 17.7 | 11.9 | 11.5 | 4.1 | 1.5 | 22 |
| 135 | 11.2 | 8.2 | 9.1 | 3.9 | 1.2 | 50 |
| 139 | 19.4 | 13.4 | 10.6 | 5.0 | 1.2 | 88 |
| 132 | 11.4 | 8.4 | 9.4 | 3.9 | 1.1 | 70 |
| 138 | 10.7 | 8.7 | 9.2 | 4.3 | 0.7 | 59 |

## What got worse

- The peak rate is 213,000 commits/s (188,000-224,000) against 240,000 (238,000-244,000), in three pairs. [The cost of a commit](commit-cost.md) has what was tried.
- Loading freight takes 53 s against 41.
- Retail's tail, which was 82 ms in 0.2.0 on another machine. At `8d9b154f` it was 441. Putting heavy clients last was not the main cause: with that threshold ten times higher,
  two short runs gave 637 and 888, against 1,096. Nor was planning again. At `f1d66e81` it is 1,124 (1,087-2,609), and one run at `ad2b9e4d` gave 2,851.
  We guessed that heavy clients and merged batches were starving on the threads of low priority, and gave them to the ordinary workers. That gave 2,304 (2,034-2,349),
  in turn with the figures above, and was dropped. The nodes use all their cores, so a small difference may tip them over: one run of 12 s on another machine, with another seed, gave 130.
  Pushes doubled while the tail grew, which suggests that some groups wait while others get every change. The next suspect is the budget for catching up with new watches.

## A hang in the load generator

The game and the support desk at first never finished. When a node said that it lagged, every console of the generator opened a
second connection, and its processes ran out of files. The generator now bounds those connections.

## Routes and maps

These ran on release 0.3.0 and the same kind of machine, with the generator on 8 other cores. Each ran three times, and the cells give the range. No run had a
violation or a lost console. [Routes](../docs/benchmarking.md#workloads) has 10,000 consoles, 100,000 depots and 1,000 changes of cost a second, and its
hub is on about 550 routes. Trucks has 40,000 consoles, a million trucks and 20,000 moves a second, which make 86,000 pushes a second.

```sh
export WARMUP=10 MEASURE=30 NODE_CORES=0-23 BENCH_CORES=24-31
WORKLOAD=routes EDGES=400000 CONSOLES=10000 RATE=1000 REPLICAS=0 bench/run
WORKLOAD=trucks EDGES=1000000 CONSOLES=40000 RATE=20000 bench/run
```

| workload | nodes | `fresh_ms` p50 | `fresh_ms` p99 | closing or opening the hub, at worst | cores, all nodes | largest node |
| --- | --- | --- | --- | --- | --- | --- |
| routes | three voters on 24 cores | 6.3 to 6.8 | 17 to 18 | 77 to 87 | 5.4 to 5.7 | 1.9 GiB |
| routes | one voter on 8 cores | 6.3 to 7.0 | 33 to 38 | 178 to 220 | not measured | 3.6 GiB |
| trucks | three voters and a replica on 24 cores | 3.9 to 4.2 | 11 to 12 | no hub | 10.4 to 10.5 | 1.6 GiB |

## Losing a node

These figures are of release 0.3.0. When the leader was killed under freight with 40,000 consoles, in one run, commits paused for 486 ms. Its 9,900 consoles were up to date
on other nodes after 2.0 s.

For the next table, three voters ran in network namespaces on one machine, and each fault struck the leader five times.

| The leader | What follows |
| --- | --- |
| is killed | commits pause for 79 to 155 |
| is paused or cut off | commits pause for 728 to 868 |
| has a link of 8 Mbit/s, or loses 30% of its packets | another voter leads after 1.8 to 3.3 s |
