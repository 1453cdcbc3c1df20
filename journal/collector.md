# The collector and the compiler

## The problem

With 40,000 consoles, `ack_ms` p99 was over 20 ms even in seconds with no hot commit. Each node paused
three times a second, for 12 ms at the median, and a pause of the leader is one for every commit. A
profile put four fifths of a pause in scanning cards: every advance stores new rows into old views all
over the heap. So the pause grows with the time since the last one, whatever survives.

## Options

20M edges, 40,000 consoles and 30,000 commits/s, on four nodes. These are single runs on 16 cores, beside
other work, and give the usual p99 of a second with no hot commit, in ms.

| collector | `ack_ms` | `fresh_ms` | its own cores, each node | |
| --- | --- | --- | --- | --- |
| G1, 64 MiB young | 17-29 | 23-35 | 0.3-0.55 | |
| G1, 16 MiB young, a goal of 5 ms | 11-17 | 16-24 | 0.35-0.45 | twelve pauses a second, of 6 ms |
| Shenandoah | 5-10 | 8-13 | 0.3-0.4 | up to 0.7 with a hot commit each second; not in every JDK |
| generational Shenandoah | 8-20 | 11-30 | 0.3-0.5 | the worst hot commits, and 0.7 GiB more |
| **ZGC** | 5-11 | 9-16 | 0.2 | references take 8 bytes, and the heap has small pages |

Then G1 (`da60b84`) and ZGC (`bb490f1`) took turns on 24 cores of an idle machine, three runs of 30 s each:

| | `ack_ms` p99 | `fresh_ms` p99 | a quiet second's two p99s | cores, all nodes | GiB a node |
| --- | --- | --- | --- | --- | --- |
| G1 | 20, 21, 34 | 30, 31, 53 | 15 and 20 | 9.4-10.9 | 3.8-4.2 |
| ZGC | 12, 19, 19 | 18, 34, 46 | 8 and 11 | 10.9-13.1 | 5.4-6.0 |

The runs' p99s overlap because of hot commits and checkpoints, which were dealt with next. **We chose ZGC
on four cores or more**, and pay about 15% more CPU for it. Smaller machines keep G1, since a concurrent
collector would take the consoles' only core. So does a process with a limit on file size: ZGC's heap is a
file, and the test of a full disk found that the JVM would not start.

## The heap's size

Both collectors let garbage fill what they are allowed. ZGC has a soft limit that can be moved while it
runs, so a node sets it to 512 MiB and three times its views' estimate. The hard limit stays far above, and
takes a burst without a stall.

That rule starved nodes whose views are small and whose commits are many. With payments' 170 MiB of views, only 150 MiB of garbage fitted between
collections, and the collector ran all the time, on 0.7 cores. Garbage comes with the commits, so the limit now rises quickly to 1.75 GiB,
and more slowly than before beyond that.

Threads also run at about half their speed while a young collection is under way, and ZGC copied each survivor up to five times.
We now promote at once. On one node with 10,000 consoles and a busy machine, one run each, `fresh_ms` p99 went from 24 to 18 ms on a hospital's
workload, from 32 to 23 on freight, and from 20 to 19 on a network's alarms. The collector's cores stayed about the same, and half of them moved
to the old generation.

## Room for garbage, by the rate of allocation

A limit that followed only the views still starved the collector. On the help desk a node held 1.26 GiB under a limit of 2.5, and its log showed major collections back to back from the
first console on. An overloaded node's collections take longer, so ZGC starts them sooner, and each promotes whatever is in flight. The collector thus took the most CPU when there was the least:
a fifth of the nodes' time in an overload, against a tenth when they kept up. We had missed this because we read profiles and not the collector's log.

The limit now has room for three seconds of what all threads allocate, which replaced a special case for busy leaders. Five seconds took the collector from 0.41 cores to 0.10 on one node, but the node to 6.7 GiB.
In the same race we tried the engine's threads at nice 5, so that commits would pass them. These are three rounds in turn at full size, from `c3ae91c6`. The host took much of the CPU in the first.

| Workload | Build | `fresh_ms` p99 | `ack_ms` p99 | Untouched p99 | Cores | GiB |
| --- | --- | --- | --- | --- | --- | --- |
| help desk | before | half never connected, 97, 179 | 33, 35, 107 | 221, 324, 399 | 14.0, 16.9, 17.5 | 4.0, 5.0, 5.0 |
| | **by the rate** | 2,769, 56, 88 | 181, 20, 21 | 3,457, 314, 230 | 18.5, 15.8, 16.9 | 5.8, 5.9, 5.7 |
| | that, at nice 5 | 382, 63, 112 | 37, 12, 16 | 765, 482, 619 | 18.2, 15.6, 16.1 | 5.9, 5.9, 6.1 |
| retail | before | 5,734, 313, 384 | 5,607, 110, 97 | | 14.3, 14.9, 15.2 | 2.0, 1.9, 1.8 |
| | **by the rate** | 875, 272, 743 | 813, 77, 98 | | 14.8, 15.0, 15.1 | 3.2, 3.3, 3.3 |
| | that, at nice 5 | 934, 1,258, 252 | 253, 43, 51 | | 15.0, 14.7, 14.9 | 2.9, 3.3, 3.3 |

The help desk saves about a core for 0.8 GiB a node. Retail fills its cores either way, and shows no gain for 1.4 GiB. The lower priority helps acknowledgements and not pushes, so we took it out.

We also gave the nodes of one run different options: the JVM's usual inlining; trusted final fields with one survival before promotion; and AVX2. The engine took 0.92 to 0.99 cores on each, and 0.93 without them.

## The heap's growth

Acknowledgements still stopped for 100 to 400 ms a few times a run. We suspected the disk. A flight recording of flushes, locks,
safepoints and page allocations caught two such stalls, and both were the heap growing. A hot commit allocates some 200 MiB. When that
comes just before a collection is due, ZGC commits new pages one at a time under one lock, and a page of 2 MiB took up to 13 ms
on a virtual machine that hands free memory back to its host. Every thread that allocates waits, Raft's among them. And after five
minutes ZGC gave those pages back, ready for the next stall.

All at 20M edges, 40,000 consoles and 30,000 commits/s, one run each. Steady runs lasted 90 to 120 s. The failure is a cut of the leader.

| option | worst `ack_ms`, `hot_ms` when steady | longest wait for a page in the failure | all consoles connecting |
| --- | --- | --- | --- |
| as it was | 383, 222 | not run | 12.0 s |
| a large heap from the start, with `-Xms` and `AlwaysPreTouch` | not run: a node with few consoles would hold it too | | 8.1 s |
| allocate large arrays until the heap has grown (`57d072c`) | 30, 79 | 986 | 12.4 to 16.2 s |
| one array, only when it fits in no free range; not committed | not run | not recorded; consoles moved 33,500 times, not 9,900, which suggests stalls of seconds | 16.6 s |
| read ahead in the heap's file, by 0.75 times the views (`3d0d9c8`) | 33, 100, on a host a third slower | 264 | 10.1 to 10.8 s |
| **the same, by 1.5 times** | [among the figures of 0.2.0](figures-0.2.0.md) | 35 | 6.1 to 11.2 s |

The arrays cured the steady state, and we nearly stopped there. But an array holds the same lock for as long as it takes to
commit, which hurts most when a failed node's consoles arrive. A page fault takes no such lock. ZGC's heap is a file in memory,
so a background thread maps the part beyond the heap read-only, and loads it. That rests on how ZGC lays out its file: a test
fails if the heap stops growing into those pages, and a read can't damage anything. With several NUMA nodes it will help only
the first. The price is about 0.7 GiB on a node with 10,000 consoles, which its resident size doesn't show until it is used.

On a machine that keeps its memory, the gain is small. There `fe73b9a` and `5d0bb32` took turns, three runs of 60 s each. The worst
hot commits were 226, 124 and 155 before, and 128, 147 and 125 after. The medians were 105 to 110 before and 109 to 122 after, and
`fresh_ms` p99 was 24.9, 14.0 and 14.3 against 13.4, 15.5 and 14.8.

## Huge pages for ZGC

Most systems give shared memory no huge pages. `8753bd2` has a node ask for them with `MADV_COLLAPSE`, twice a
second. One run seemed to halve the hot commit, but the host had gone quiet just then. With both kinds of node in
one cluster, view work was 10% cheaper and socket work 5%. Calls took up to a second, and both runs had a stall
of 150 ms or more. We took it out. Since then we compare CPU between the nodes of one run.
[A later way](commit-way.md#huge-pages-again) asks for them before they are used.

## A cold node

When 30,000 commits/s begin on nodes that have only loaded and taken subscriptions, the code for deltas is
still interpreted, and the optimizing compiler has about 20 s of work on each. Single runs, 30,000 consoles:

| JVM options | seconds with a p99 over 25 ms | worst `fresh_ms` | the coordinator's CPU, once warm |
| --- | --- | --- | --- |
| none | 5 | 1,962 | |
| a heap touched in advance | 5 | 1,839 | |
| **less inlining** | 2 | 1,004 | 5% more |
| no uncommon traps | 2 | 841 | not measured |
| both | 2 | 621 | 14% more |
| less inlining, and an AOT cache with profiles from the same load | 2 | 919 | not measured |

We had expected most from the AOT cache. It would also need a training run in every build. The first second
is still bad: nothing short of [a rehearsal](warm-up.md) would compile the path of a commit before one comes.

## Five cold nodes on two cores

The audit sometimes ended before a restarted node had answered a subscription. Profiles of the first 30 s showed no lock and no
queue gone wrong: the node was ready before it had ever parsed a query. Its one slow-lane thread had 0.9 s of cold work to do, and
got under a tenth of a core. Three restarts of all five nodes under the audit's light load, one run each, on a busy machine:

| | `subscribe` to `subscribed`, p90 | worst |
| --- | --- | --- |
| as it was | 9.0 s | 11.5 s |
| ten times the thresholds for the optimizing compiler | 8.0 s | 9.8 s |
| no optimizing compiler | 4.5 s | 6.1 s |
| **a rehearsal with six consoles, while the node waits for its peers** | 3.5 s | 5.9 s |
| that, and the higher thresholds | 3.2 s | 5.1 s |

We first blamed the compiler, which takes over a third of a starting node's CPU. Its settings would also slow a warm node, so they stay.
The audit's one costly member is left out above. A resume evaluated it twice, so a resume that is already late now gets a snapshot.

## A stall that was none of these

Every run had one second in which a percent of the pushes came 200 ms late. We suspected a re-run of a shared
view, and logged slow advances: there was none. It was the benchmark's own first request for `/v1/status`,
which loaded a JSON library on a socket thread. That answer is now made on another thread.
