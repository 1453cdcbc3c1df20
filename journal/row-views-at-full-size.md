# Row views at full size

## The question

[Row views](row-views.md) were to stay only if they cut the engine's CPU to 0.8 on two workloads at full size. They had not been timed on the rig since they were [widened to rankings of hubs](narrowed-row-views.md).

`62c26aa1`, which is release 0.11.0, took turns with a copy whose `Tuning.DEFAULT` had no row drivers. That also turns off the late planning of operators, which rests on row views.
The rig and the command were those of [the figures with churn](figures-with-churn.md#how-it-was-run). No run had a violation, or a refused or lost console.

## Every run

Times are in ms. Cores and memory are those of all four nodes. The last column is the seconds for which the host kept the machine's cores waiting during the run, with its start.

| Workload and seed | Row views | Engine, cores | Slow lane, cores | All cores | p50, p99 | Commits/s | Worst hot commit | Connect, s | Views, MiB | Host, s |
| --- | --- | ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| control room, 93 | on | 5.78 | 0.96 | 20.3 | 22, 267 | 30,111 | 865 | 8.4 | 1,686 | 5 |
| | off | 7.46 | 1.33 | 21.5 | 123, 699 | 30,321 | 1,294 | 8.1 | 2,310 | 4 |
| control room, 92 | on | 5.53 | 0.95 | 19.4 | 3,226, 5,046 | 27,499 | 4,592 | 8.9 | 1,688 | 86 |
| | off | 6.58 | 1.28 | 20.1 | 8,249, 12,198 | 26,724 | 10,994 | 10.2 | 2,313 | 137 |
| help desk, 93 | on | 7.26 | 3.76 | 21.0 | 34, 285 | 30,001 | 814 | 17.3 | 2,730 | 15 |
| | off | 6.84 | 4.63 | 21.5 | 58, 798 | 29,955 | 1,109 | 23.5 | 3,800 | 9 |
| help desk, 92 | on | 5.81 | 5.30 | 21.1 | 980, 8,360 | 28,520 | 51,806 | 19.8 | not read | 199 |
| | off | 6.78 | 4.47 | 20.9 | 52, 428 | 30,013 | 1,201 | 23.3 | 3,826 | 7 |
| arena, 92 | on | 4.28 | 3.10 | 16.9 | 8.4, 1,804 | 30,124 | 19,366 | 12.6 | 1,570 | 55 |
| | off | 4.14 | 3.34 | 16.9 | 9.8, 824 | 30,004 | 22,331 | 12.8 | 1,674 | 80 |
| freight, 92 | on | 3.21 | 0.83 | 13.5 | 6.6, 18 | 30,000 | 228 | 7.9 | 887 | 2 |
| | off | 3.19 | 0.86 | 13.4 | 6.8, 19 | 30,001 | 235 | 8.3 | 924 | 32 |

Seed 92 ran first. The host was busy in three of its first four runs, so we repeated those two pairs on seed 93. The help desk's run with 199 s moved consoles 78,216 times and ended 20,045 groups, so its engine did other work and can't be compared.
Both runs of the arena moved over 17,000 consoles, which [the figures of 0.11.1](figures-0.11.1.md) return to.

## On over off

Each ratio is of one pair, the quieter where there are two.

| Workload | Engine | Slow lane | Both | All cores | p99 | Connecting | Views' memory |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| control room | **0.77** | 0.72 | 0.77 | 0.94 | 0.38 | 1.04 | 0.73 |
| help desk | 1.06 | 0.81 | 0.96 | 0.98 | 0.36 | 0.74 | 0.72 |
| arena | 1.03 | 0.93 | 0.99 | 1.00 | both stalled | 0.98 | 0.94 |
| freight | 1.01 | 0.97 | 1.00 | 1.01 | 0.93 | 0.95 | 0.96 |

## What it shows

- **The bar is missed.** Only the control room's engine comes under 0.8, and its overloaded pair gave 0.84.
- **They gain on two workloads all the same.** The control room and the help desk both need a quarter less memory for views, and a fifth to a quarter less of the slow lane. The help desk connects 6 s sooner.
  Both had a lower p99 in the quiet pair. But a p99 so near capacity varies severalfold between runs, so one pair does not fix its size.
- **They neither help nor hurt freight and the arena.** The 7% that freight's engine lost in the earlier runs did not show.
- An engine that is behind takes larger batches, and so needs less CPU for each commit. That favours the slower side of each pair, by an amount that we did not measure.
