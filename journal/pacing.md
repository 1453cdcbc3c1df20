# Pacing the costliest groups

## The problem

Each new application found a member that filled the cores, and every console then fell behind. A node's only brake was a larger batch, which all groups share.
The slow lane goes by the size of one advance, and so misses members that advance cheaply but all the time. Shedding came last, and mostly ended ordinary groups.

A video service showed two kinds. In one, a fifth of the consoles have two panels over play counters. In the other, a tenth have an alert whose sieve tests every play.

## The design

Groups are paced, not views, so that a cut's own revision aligns its members and nothing new can tear.

| Class | Job |
| --- | --- |
| `Level`, `Census` | choose what every group earns in a millisecond. Usually there is no limit, and no group is charged |
| `Pacer` | charges groups for changes, sifting, advances and pushes, and pauses those in debt. It pauses groups with `every_ms` in the same way |
| `Polling` | evaluates a view from nothing for each cut, with no watches, if its changes or its sieves cost more |
| `TimeLimit` | after 250 ms of one merged batch, drops the views that have cost it most, if most groups do without them |

## Options

A prototype on 0.9.3 lowered the level whenever cores were 80% busy. It protected ordinary groups, but took overloaded freight from a p99 of 1.1 s to 6 to 12 s.
Where all groups are alike, large batches already save what a period could. And a healthy node at its target load is 80% busy. So the level now falls only while both of these hold:

- Ordinary pushes, or whole batches, are over 20 ms late.
- Groups of over eight times the median cost take more than half of the work, beyond that cost.

The prototype also tried a period without polling, which left dear groups with a p99 of 6 to 12 s, against under 1 s with it. Queueing work after a cut had opened stalled retail, so groups wait before they open one.

We kept the lane's `Throttle`. Only the lane knows when a push really goes out, and a group that the pacer wakes for lack of memory still needs it.
We also kept `Floods`, which the time limit uses, and the heavy clients' queue, which orders work at once and needs no late node. No run has shown that either can go.

## Measurements

One voter had three cores and the generator one, on a host with a load average of 60 to 90. These are single runs, so only large differences count. Times are in ms. No run had a violation.

| Case | Build | Ordinary p99 | Dear p50 and p99 | Acknowledgements' p99 |
| --- | --- | --- | --- | --- |
| Counters: 10,000 consoles and 15,000 commits/s, with the dear load rising twentyfold | 0.10.0 | 1,371 | 220 and 2,142 | 1,176 |
| | paced, last build | 56 | 32 and 2,065 | 50 |
| | paced, an earlier build whose first three seconds were slow | 191 | 109 and 3,154 | 187 |
| Alerts: 8,000 consoles and 10,000 commits/s | 0.10.0, which ended groups 7,910 times | 37,061 | no push | 39 |
| | paced, with none ended | 44 | 26,640 and 39,387 | 39 |
| Freight just over capacity: two cores, 10,000 consoles and 10,000 commits/s | 0.10.0 | 477 | | 124 |
| | this release, in which pacing never began | 4,053 | | 3,910 |

Freight's commits were held up from its cold start, and caught up within ten seconds. Each later second had a p99 of 218 to 365. We suspect [flow control](flow-control.md), but did not isolate it.
A larger freight run filled the generator's core, and tells nothing. Retail was not run.

The goal of a second for dear groups, and of 30 s for alerts, was missed on these cores. The low-priority threads shared them with other programs, and long evaluations had one thread.

### Shortcuts against pacing

The same counters ran once without each shortcut, with pacing on.

| Build | Ordinary p99 | Dear p50 and p99 | Pushes a second | Cores |
| --- | --- | --- | --- | --- |
| with both | 56 | 32 and 2,065 | 8,587 | 2.4 |
| without held values | 53 | 111 and 2,923 | 6,899 | 2.4 |
| without leaders | 50 | 66 and 1,822 | 8,413 | 2.5 |

Ordinary groups need neither. Held values still buy dear groups about a quarter more pushes, though an earlier run with them had as few. Leaders showed no gain here, but this workload hardly suits them. So both stay.

## What failed

- **The time limit made alerts worse at first.** It had all 806 views start over before any was paced. Each watched again from its first step, while it was away and could not be polled.
  Ordinary groups had a p99 of 11 and 17 s, against 32 ms with no time limit. We first blamed the line of long evaluations, and slowed that while the node is late, which didn't help. Now a dropped view's groups are paced at once.
- **59 groups never got another push**, in two runs. We first blamed that same line. In fact a cut had given back a member that it had taken on trust, and nothing unparked the member. The random tests missed it in 250 seeds, so `PacingTest` stages it.
- **The line was served once in a round**, which is 250 ms when pauses are long. That allowed eight evaluations a second, and 328 of 806 alerts never caught up. It is now served in each turn.
- **Freight was paced for a few seconds whenever its load rose.** The total cost was measured over half a second, and the median over several. The test now uses the same span for both.

## Groups that return

A full node lets groups in until a quarter of them are 250 ms late, and used to end groups once half were. Where all are about equally late, those are the same point, so it ended the same groups again and again.
It now ends none while their mean lag is under 600 ms. A case of `RoomTest` shows the cycle and its end. With 750 ms, two cases with lulls went past a second. The price is that a full node may stay 250 to 600 ms late.

The script of that known issue still fails. In one run, the node forced 194 resyncs in the first 30 s, and 6 in the next 45 s, where it may force none. Its groups are all alike, so pacing does nothing there.

## Not done

First evaluations are not charged. A client's debt lasts only as long as its `Account`: one connection, or all the connections of one subject at a time.
A paced group that is under a second behind is not told.

## At full size

`7ab8f7f2` ran three times in turn with 0.9.3, on a quiet host. [The manual](../docs/performance.md#costly-groups) has the videos' figures. Ordinary groups met their goal of 100 ms, and dear ones missed theirs of 1 s.
At most 1,731 groups were paced. With the alerts, no group was ended, against over 8,000 resyncs in each run of 0.9.3, and the slowest dear push took 30.4 s.
Freight on three cores had a p99 of 489, 362 and 516 ms, against 528, 439 and 433. Retail collapsed with no group paced, because of [flow control](flow-control.md#what-full-size-showed).
A later fix ends each pause within ten seconds, which makes a fifth more advances, so these figures may be too good for the release.
