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
but the simulation doesn't charge for CPU, and each child costs its parent 2.3 MB/s at the freight load. Joining by copy took about 19 s in every shape, with 16 to 18 of the 990 copies made by voters.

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

The gap was at first paid at every hop: a relay got a batch every 10 ms, and held it for up to 10 ms more. Now a relay
whose own batches are far enough apart passes them straight on (5b2350f). The median `fresh_ms` at 100 replicas, most of
them two hops down, fell from 18 to 14, against 12 at one hop. That commit also wakes the views once for a batch. It cut
their turns from 250 a second to 100, but the gain in CPU was lost among the differences between machines.

## The JVM on one core

Nine sets of options ran side by side on 100 empty, cold replicas, 11 or 12 each, at 899df47. Each took 500 consoles and
then 30,000 commits/s at once. They shared one tree, and the machines differed, so only large differences count.

| Options | Seconds with the core full: median, worst | Core busy after 30 s | Young pause, ms: median, worst | Memory, GiB |
| --- | --- | --- | --- | --- |
| G1 with a young generation of 64 MiB | 5, 13 | 31% | 15, 52 | 1.7 |
| the same, with 16 MiB | 7, 32 | 33% | 9, 58 | 1.9 |
| Serial | 4, 11 | 32% | 23, 73 | 1.8 |
| ZGC | 7, 21 | 33% | | 2.6 |
| generational Shenandoah | 13, 42 | 36% | | 2.6 |
| only the first compiler | 1, 1 | 44% | 8, 48 | 1.7 |
| compilers at a lower priority | 6, 11 | 32% | 15, 54 | 1.7 |
| less profiling while the compiler has a queue | 5, 11 | 28% | 14, 44 | 1.7 |
| **less inlining** | 2, 4 | 28% | 13, 36 | 1.7 |

Less inlining cut the optimising compiler from 5.1% of the core to 1.6% in a second round, and applying rose from 8.2% to
8.6%. Still less inlining gained little more, and applying rose to 10%. Half of a young pause went to changed cards, and
scanning them beforehand gave pauses of 10 and 28 ms. The AOT cache was not tried: it holds profiles but no compiled code,
and compiling was the cost. Nor were priorities for the node's own threads: with the core full, most nodes still pushed
within 100 ms.

A heap that grows only as needed stays so tight that G1 marks it all the time, and pauses three to four times as often.
So on one core it starts at a fifth of the machine and never shrinks, which costs about 0.2 GiB.

## What went wrong

- **A loop of summaries.** Links that were being replaced could form a cycle for 300 ms, in which the cluster summary
  multiplied until memory ran out. Seed 458 of `FeedChaosTest` found it. Only the present parent's summary is passed on.
- **Replay from nothing.** A voter's ring still reached revision 0 after loading 20M edges, so empty replicas replayed it
  all, in 47 to 90 s. They now copy, which took 6 s on one machine.
- **The ring on the heap.** Two megabytes a second seemed nothing to a collector. But all of it survives, and one core
  took over 100 ms to copy 16 s of it. Outside the heap, a young collection promotes 1 MB where it promoted 49.
  With the ring on the heap, `fresh_ms` p99 was 124 at 10 replicas and 229 at 100. The next runs, at 899df47, gave 34
  and 34 to 47, though on other machines.
- **Cold nodes.** The compiler takes a fifth of a single core through the first minute of load. With 4 ms batches, a
  quarter of 100 new replicas fell over 3 s behind in that time, and `fresh_ms` p99 was 14 s. The larger batches and
  less inlining cured it.
- **Blaming the relays.** They serve as many consoles as leaves, and once lagged most, so hints were to count children as
  load. With the pauses gone, the worst nodes were the slow machines wherever they stood, and it was not built.
- **A crowd at the voters.** With no leader every replica lags, and each looked for a better parent every 0.8 s. At 1,000
  simulated nodes a voter took 1,305 handshakes a second. Backing off by depth leaves about 250.
- **Stalls that were not ours.** Every few seconds, some replica's consoles were 270, 520 or 1,020 ms late. Its core was
  idle, its sockets all retransmitted at once, and several machines often stalled together. That points to the network
  under the virtual machines. These stalls stay in every figure. The run of 300, on other machines, had none.
- **An easy small run.** The first 5,000 consoles share 10 regional aggregates, and 50,000 share 100. So a node of ten had
  less to do than a node of a hundred. Each replica now holds every hundredth console, at every size.
- **No run of 1,000.** Both attempts to start that many machines failed, so the largest run has 600 replicas, at the
  same depth. Its consoles went to fixed lists of nodes, so it says nothing of how well hints spread a crowd.

## 600 replicas

[Sizing](figures-0.2.0.md#sizes-that-have-run) has the figures, at cf5cf2c. The tree filled exactly: 12, 120 and 468
replicas by depth. Each replica copied the graph once, and none copied again after a failure. Killing 60 orphaned 54, and 73
changes of parent followed. Killing the leader brought 155. Each time, all came within a second. The 540 survivors ended at the
voters' revision.

- **`ack_ms` p99 missed its target,** at 25.8 against 10.4 at 10 replicas (and 6.4 in an earlier run of 10, at 0d87c1e).
  From second 31 to 70, the coordinator's process went from 0.6 cores to 1.2, and all three voters retransmitted more.
  The run of 10 had two such stretches, milder. That points at the coordinator or its machine, whose heap was set far
  larger than the default, to 12 GiB. A follower also wrote a whole checkpoint for 11 s of the 40. Nothing was tried
  that would tell these apart.
- **Commits suffer as a crowd starts.** In the first three seconds of joining, a second's `ack_ms` p99 reached 594. It
  reached 987 while 10 joined, so this may not be the crowd's doing.
- **A new cluster's first commits.** The audit began 7 s after 603 empty nodes had a leader. Some 4 s later, 120
  replicas changed parents, 90 of them still at revision 0. Three had forwarded a faulty commit 2 s earlier, and answered
  `unknown_outcome` as they moved. That answer is true, but the `errors` check expects `bad_value` of a calm cluster.
  Why the feed was that slow is not known; every JVM was cold. No failure was made in this audit.
- **A crash of the JVM.** `abreast workload` died on 2 of 31 machines, with SIGSEGV in Temurin 25.0.3's optimising
  compiler (`PhiNode::Ideal`, compiling `WorkloadWriter.chunk`). It worked when run again. No node crashed. The wait left
  the cluster idle for three minutes between joining and the measured run. That method's loop is no longer inside a
  `try` on one of two streams, which is our guess at the trigger. We could not repeat the crash, to see if it was.

## Do the checks fire?

Four faults were planted in turn, and `FeedChaosTest` ran on 30 seeds for each.

| Planted | Seeds that failed | On |
| --- | --- | --- |
| a read joins a request already sent | 30 | a fresh read |
| lag counts from the answer, not the request | 29 | the lag |
| a lost commit in flight is called `unavailable` | 26 | applied though refused |
| a new route is used before the old one has drained | 6 | the order of commits |
