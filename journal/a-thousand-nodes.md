# A thousand nodes

**Only 500 machines could be had. The tree held, and no run had a violation or lost a console, but both musts were missed:** the p99 was 337 ms, and staleness took 12 s to settle after a tenth were lost.
The first run also found that flow control throttled a large cluster that was well.

## The question

Does the feed's tree hold with 1,000 machines, nearly all of them one-core replicas? The load is freight at 20M edges, 30,000 commits a second and 200 consoles on each core, which the product places from three addresses.
The must is a `fresh_ms` p99 of 150 ms, and all consoles fresh 10 s after a tenth of the replicas are lost at once.

One machine can't answer it. It has the memory for about 40 small replicas, and the cores to apply that load on fewer. The simulation has 1,000 nodes, but charges nothing for CPU or bytes.
Only many machines show what three hops of full one-core relays add, what a thousand empty replicas do to their few sources, and whether hints spread 200,000 consoles.
A cluster of nine machines comes first, only to try the scripts.

## On one machine

Three voters and 30 replicas shared four busy cores, with a fan-out of two, so that 12 replicas were three hops down. The graph had 100,000 edges, and 660 consoles were placed from the voters' addresses. Neither run had a violation or lost a console.

| Commits/s | All ready from empty | `fresh_ms` p50, p99 | Three relays killed at once |
| ---: | --- | --- | --- |
| 300 | 50 s | 217, 1,751, with a build on the same cores | the kill came after the run had ended, by a fault of our script |
| 60 | 42 s | 44, 296 | six replicas changed parents, and the 68 consoles that moved were all fresh after 2.2 s |

Reading the code showed four costs that grow with the cluster. Three are now gone: each node encoded the summary once for each child, a voter walked all newcomers at each search for a parent, and each greeting sorted all nodes.
The summary itself still has an offer for each of up to 1,024 nodes, and every node decodes it and works out the shares twice a second.

## The trial on nine machines

Three voters of four cores and four one-core replicas had 3,200 consoles, with 50,000 pushes a second, which was too much for them. The leader was killed, and later a replica frozen. The p99 was 847 ms, with no violation.
Replicas that had rehearsed for one or two rounds compiled for a seventh to a fifth of their core all through the first half minute. That led to [the longer rehearsal](cold-replicas.md).

## 500 machines

A request for 1,000 was refused, since no more than 500 were available. We ran three voters and a coordinator with 8 cores each, 15 machines of consoles with 4, and 481 replicas with 1 core and 4 GiB.
The build was `5a666d08`, with an admin token and no TLS. The load was `abreast workload freight --edges 20000000 --consoles 99400 --rate 30000`, with `--follow-hints`, and every console was timed.
Traffic went through tunnels on the nodes' own cores, with a round trip of 2 ms or more, and a packet to a new peer could be delayed. The machines differed by a factor of two, and over time by more. Both clusters together took 272 core-hours.

Each row is one run of 60 or 70 s, after 30 s of load (45 in the first). Moves include that time. Times are in ms, and a console is stale while it is disconnected or over a second behind.

| Run | Commits/s | `fresh_ms` p50, p99, p999 | `ack_ms` p50, p99 | Hot commits: median, worst | Connecting, s | Moves: closed by a node, lag, silence | Stale console-seconds | Checked |
| --- | ---: | --- | --- | --- | ---: | --- | ---: | ---: |
| 1, as built | **13,335** | 83,296, 122,552, 123,077 | 83,362, 122,552 | 74,449, 120,128 | 14.8 | 14,667, 328, 30 | nearly all | 18,117 |
| 2, with the fix below on the voters, as in all later runs | 30,000 | 41, **337**, 1,083 | 18, 50 | 4,207, 8,929 | 11.5 | 18,224, 1,644, 676 | 3,467 | 11,431 |
| 3, the leader is killed | 30,000 | 40, 411, 1,192 | 13, 59 | 5,018, 10,158 | 11.5 | 28,843, 1,920, 1,299 | 6,015 | 11,890 |
| 4, 48 replicas freeze | 30,000 | 32, 484, 1,625 | 8.7, 32 | 6,746, 12,796 | 13.7 | 29,948, 12,794, 10,230 | 47,930 | 11,791 |
| 5, consoles ignore rebalancing | 30,000 | 47, 441, 1,146 | 19, 90 | 5,681, 6,349 | 7.5 | 0, 2,199, 737 | 2,363 | 11,805 |

From the second run on, consoles got about 145,000 pushes a second, and a hot commit reached about 59,000 of them. The raw reports of the last three runs were too large to fetch, so only these figures remain.

### Flow control throttled a healthy cluster

In the first run the voters refused 4.8 million commits as `overloaded`, while pushes came 33 ms after their acknowledgement at the median. Among 484 nodes, one is nearly always over 250 ms late.
By our reading, the leader therefore never learnt a usual rate, took the start of the load for a surge, and then steered by its worst node. The fix leaves out late nodes while they are under a tenth of all, which changes nothing up to ten nodes.
Two new cases of `FlowControlTest` fail without it. We had read that code before the run, seen that it asks for most nodes to be late, and overlooked its other condition.

### Where the time goes

| Phase | Took | Limit, and how we counted it | Half, 90%, last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start from empty | 112 s | about 25 s: one copy and load at the best 10 s, and the 15 s of rehearsal, if all could copy at once | ready after 90, 102 and 112 s | the median waited 59 s for a source, copied and loaded for 15, and rehearsed for 15 | the sources double about every 10 s. Each replica copied once, 430 of them from another replica |
| Connect 99,400 | 7.5 to 14.8 s | about 1 s: 200 first evaluations of 3.5 ms on each core | a first snapshot took 80 ms, 292 for the slowest 1%, and 6,148 at worst | not measured. The generator lets 3,840 connect at once | |
| **A push**, in run 2 | | about 18 ms: five hops and a quorum's round trip at 2 ms, and half of a 10 ms gap | **41 typical, 337 for the slowest 1%** | 18 to the acknowledgement, and 21 after it. The cores are in the next table | slower machines |
| A hot commit | 4.2 s, and 8.9 at worst | about 40 ms: 120 groups on each core | not kept | | it ends with the last console of the slowest machine |
| The leader is killed | commits paused for 279 ms | a round of votes, about 10 ms | that second's p99 was 582 ms | 158 changes of parent in 40 s, and no copy | the voter was ready 24 s after it was started again |
| A tenth freeze, within 40 ms | 12 s until staleness was as before | 2.5 s to notice the silence | of the extra stale time, half had passed after 2 s and 90% after 5. One console was stale for 22.5 s | the tree was whole, and three deep again, within 5 s, after 74 changes of parent | not traced |

These are mean percentages of a core in run 2. The tree filled exactly, with 12, 120 and 349 replicas by depth, and no replica changed its parent.

| | Applying | Routing, views | Sockets | Feed | Log, checkpoints | Rest of the node | Tunnel and kernel | Stolen by the host | Idle | Consoles, median |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 441 replicas with under five children | 14 | 13 | 2 | 2 | 4 | 4 | 13 | 6 | 42 | 212 |
| 40 with more | 15 | 13 | 2 | 5 | 4 | 4 | 21 | 7 | 28 | 158 |
| the leader, of 800 | 32 | 2 | 25 | 25 | 9 | 44 | 131 | 277 | 242 | 0 |

The leader's process took 1.4 cores, no more than a follower with 2,100 consoles. Its feed took 0.25 of them, against 0.15 with four replicas on other machines. Its host stole a third of its machine, which may explain the slow acknowledgements.

### What stands in the way

- **The slowest machines set the p99.** Applying the same commits went from 10% of one replica's core to 34% within a minute. It stayed 1.5 to 3.5 s behind for 40 s after its last console had left.
  A tenth of the relays had 10% or less of their core idle, and each relay under a voter feeds about 40 nodes. The tree doesn't prefer strong parents, and leaves a slow one only after more than a second.
  Hosts also stole up to half of the consoles' machines, so some of the tail is the instrument's. We did not separate the two.
- **A replica's cost hardly depends on its consoles.** That replica still routed for a fifth of its core with none. We think that its unused views lingered.
- **Rebalancing never came to rest.** It moved 200 to 300 consoles a second, and kept 15 to 50 of them stale at all times. Without it, half of the seconds had no stale console, and the p99 was no better. One run can't show whether it was worse.
- **The bench's `all_fresh_after_ms` is of no use at this size,** since some console is always over 100 ms late. We read the recovery from the stale time of each second.
- The status gives the worst lag as a year while any replica has yet to catch up.
