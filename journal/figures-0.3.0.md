# The figures of 0.3.0, with its targets and misses

[The manual](../docs/performance.md) has the method and the last run of each workload. Most of those are at `8d9b154f`; the game is
at about `51ecc507` and the support desk at `653f7519`.

## Against 0.2.0

The versions took turns on one machine, three runs each. A cell gives the median and the range.

| workload | version | `fresh_ms` p99 | worst `hot_ms` | cores | GiB | advances a push |
| --- | --- | --- | --- | --- | --- | --- |
| freight | `19358fb` | 14.5 (14.4-14.6) | 131 (126-146) | 11.7 | 3.7 | 2.10 |
| freight | `bc815f3` | 17.2 (13.9-52.3) | 245 (237-368) | 11.7 | 3.5 | 1.36 |
| social | `19358fb` | 94 (73-109) | 150 (147-152) | 7.4 | 4.3 | 1.50 |
| social | `8d9b154f` | 63 (61-66) | 152 (126-169) | 7.5 | 4.6 | 1.09 |

## Targets

| figure | must | best workload | worst workload |
| --- | --- | --- | --- |
| `fresh_ms` p99 | 15 | 19 | 449 |
| `ack_ms` p99 | 10 | 11 | 48 |
| cores, all nodes | 9 | 7.5 | 18 |
| a node's peak memory, GiB | 4.5 | 3.5 | 9.3 |
| advances a push | 3 | 1.1 | 3.9 |
| worst `hot_ms` | 75 | 94 | 637 |
| p99 of untouched groups during a hot commit | 25 | 84 | 496 |
| all connecting, s | 4 | 8 | 20 |

Retail is left out, as it runs at another size. It made 5.3 advances a push.

## What got worse

- Freight's hot commit takes about twice as long. We suspect that closing a hub empties the rankings within their fixed bounds, so
  that those views start over. We have not profiled it.
- Retail's tail. In runs of 12 s on one machine, the median and the CPU were those of 0.2.0, but p99 was 1,096 ms against 99.
  Putting heavy clients last is not the main cause: with that threshold ten times higher, two runs gave 637 and 888.
  Planning again is not the cause either: a run with 545 made no new plan. A backlog from the cold start is the next suspect.

## A hang in the load generator

The game and the support desk at first never finished. When a node said that it lagged, every console of the generator opened a
second connection, and its processes ran out of files. The generator now bounds those connections.
