# The feed's tree

## The problem

Up to 1,000 one-core replicas need every block within milliseconds. Each knows only the voters' addresses. The leader's
work must not grow with their number, and a dead or paused parent must be replaced in about a second.

## Finding a parent

| Option | Outcome |
| --- | --- |
| A fixed rank for each node, and a parent of lower rank | Not built. It rules out cycles, but a newcomer of low rank must displace others, and something else must still bound the depth. |
| The leader assigns places | Not built. Repair would wait for an election, and be the leader's work. |
| Walk down from the voters to the shallowest opening | Chosen. One procedure joins, repairs, rebalances and finds a source for a copy. |

A node knows its path from the top, and drops a parent whose path holds itself. A node that is deeper than the cluster's
size calls for walks down again, and takes its subtree along. The old parent serves until a new one has accepted.

## Shapes

`FeedScaleTest` with `-Dfeed.shapes=2x2,4x4,4x10,4x32,340x2`, at 74a0a56: 1,000 simulated nodes, seed 1, 50 commits/s.
Times are until every node is fresh again, after a tenth of the replicas fail at once.

| Fan-out of voters, replicas | Depth | Leader's messages/s at 10, 1,000 nodes | Kills, ms | Pauses, ms | Partition, ms |
| --- | --- | --- | --- | --- | --- |
| 2, 2 | 8 | 202, 344 | 7,000 | 3,600 | 6,630 |
| 4, 4 | 4 | 318, 518 | 2,540 | 1,370 | 1,560 |
| **4, 10** | 3 | 318, 535 | 360 | 1,610 | 1,020 |
| 4, 32 | 3 | 318, 532 | 330 | 790 | 800 |
| 340, 2 (all on the voters) | 1 to 2 | 470, 7,238 | 360 | 410 | 390 |

Deep trees repair slowly, and a star multiplies the leader's work by 15. A fan-out of 32 repairs a little faster than 10,
but the simulation doesn't charge for CPU, and on real machines ten children already took most of what a core had to
spare. Joining by copy took about 19 s in every shape, with 16 to 18 of the 990 copies made by voters.

While the leader has room, replicas under a follower move to it. That saves a hop each way. It is reasoned, not measured.

## Batches

Blocks are relayed at once on a quiet node, and under load after a pause. The first rule was 0.2 ms for each child, which
bounds the parent's writes. It overlooked the child: each batch wakes three threads, and on one core that was the cost.
Shares of a core at 20M edges, 30,000 commits/s and 500 consoles:

| Gap that a one-core replica asks for | Where | Applying | Probing views | Process | `fresh_ms` p99 at 100 replicas |
| --- | --- | --- | --- | --- | --- |
| none | one busy machine | 17% | 11% | 48% | |
| 4 ms | the same run | 13% | 10% | 40% | |
| 4 ms (8182bb4) | virtual machines | 14% to 20% | 12% to 18% | 36% to 52% | 1,148 |
| **10 ms** | virtual machines | 6% to 7% | 5% to 6% | 17% to 50% | 229 |

The last row is not the gap's doing alone: that build also read the graph's memory faster, and its commits, applied for
a second time, made 30% fewer pushes. Nodes that reached 40% and more in it spent 13% to 15% on the slow lane.

## What went wrong

- **A loop of summaries.** Links that were being replaced could form a cycle for 300 ms, in which the cluster summary
  multiplied until memory ran out. Seed 458 of `FeedChaosTest` found it. Only the present parent's summary is passed on.
- **Replay from nothing.** A voter's ring still reached revision 0 after loading 20M edges, so empty replicas replayed it
  all, in 47 to 90 s. They now copy, which took 6 s on one machine.
- **The ring on the heap.** Two megabytes a second seemed nothing to a collector. But all of it survives, and one core
  took over 100 ms to copy 16 s of it. Outside the heap, a young collection promotes 1 MB where it promoted 49.
- **Cold nodes.** The compiler takes a fifth of a single core through the first minute of load. With 4 ms batches, a
  quarter of 100 new replicas fell over 3 s behind in that time, and `fresh_ms` p99 was 14 s. Nothing addresses that yet,
  beyond the larger batches.
- **Relays serve as many consoles as leaves.** The nodes that lagged most were mostly at depth 1. Hints could count
  children as load; they don't.

## Do the checks fire?

Four faults were planted in turn, and `FeedChaosTest` ran on 30 seeds for each.

| Planted | Seeds that failed | On |
| --- | --- | --- |
| a read joins a request already sent | 30 | a fresh read |
| lag counts from the answer, not the request | 29 | the lag |
| a lost commit in flight is called `unavailable` | 26 | applied though refused |
| a new route is used before the old one has drained | 6 | the order of commits |
