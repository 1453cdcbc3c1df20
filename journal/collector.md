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

## Huge pages for ZGC

Most systems give shared memory no huge pages. `8753bd2` has a node ask for them with `MADV_COLLAPSE`, twice a
second. One run seemed to halve the hot commit, but the host had gone quiet just then. With both kinds of node in
one cluster, view work was 10% cheaper and socket work 5%. Calls took up to a second, and both runs had a stall
of 150 ms or more. We took it out. Since then we compare CPU between the nodes of one run.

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
is still bad: nothing short of a rehearsal at startup would compile the path of a commit before one comes.

## A stall that was none of these

Every run had one second in which a percent of the pushes came 200 ms late. We suspected a re-run of a shared
view, and logged slow advances: there was none. It was the benchmark's own first request for `/v1/status`,
which loaded a JSON library on a socket thread. That answer is now made on another thread.
