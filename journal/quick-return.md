# A node's quick return

## The problem

At 200M edges a killed voter [was ready after 44 s](figures-with-churn.md#200m-edges), and a restored cluster after 84 to 107 s. The goals are 25 and 50 s. At 20M edges, a node that [restarted beside three busy ones](month-of-failures.md) needed 53 to 62 s.

**We have not shown that either goal is met.** All runs below had six cores of a machine that other work kept full, and at most 100M edges.

## Where the time goes

We killed a follower of the control room at 20M edges, under 12,000 commits a second, and profiled its return on 0.11.0. It opened its graph after 14 s, and was ready after 35.

| Threads | Core-seconds of 57 |
| --- | ---: |
| the compiler | 16 |
| applying | 8 |
| the rehearsal and the sockets | 9 |
| loading, and reading the log | 6 |
| preparing the heap's pages | 3 |
| starting the JVM and the node | 2.5 |

**Catching up is a race, and that multiplies every other delay.** One thread applies about 60,000 commits a second on a core of its own. While the rehearsal ran it had 0.3 to 0.5 of a core, and afterwards 0.6.
At 30,000 new commits a second, half a core never catches up. Each second of loading, of being down, or of log since the checkpoint must be made up at the difference of the two rates.

We had suspected the launcher's probe, which takes 55 ms, and rebuilt indexes, of which the profiles of the control room and the help desk showed none.

## Loading

The loader's threads took one lock to claim and allocate each cell. That was over 20 ns a cell, so about 2.5 s at 200M edges on any number of cores. Indexing began only after the last cell, and read every record again.
The steps also had to end in order, so one thread that lost its core soon stopped all others.

Now a thread claims cells by compare-and-set, reserves a batch's blocks as runs, and indexes each record as it stores it. Steps end in any order.

| Seconds to load in a new JVM, in turn | Before | After |
| --- | --- | --- |
| control room, 20M edges | 1.75, 1.48 | 1.30, 1.13 |
| freight, 100M edges | 4.16, 3.46, 2.73, 2.79 | 3.70, 2.61, 3.62, 2.04 |

Those runs had a flaw. The task that touches fresh pages waited in the helpers' queue behind the frames that needed them, so several threads cleared each huge page at once. The thread that allocates now touches them, and freight then took 2.0, 2.4 and 1.9 s.
The total work is the same, at 3.4 core-seconds for the control room in a warm JVM. What is left on one thread is reading the file, at 0.23 s a GiB. The gain should grow with the cores, which we could not time.

A longer queue of steps first let a replica that was too small load a whole checkpoint, since no check of memory followed the last frames. A test found that.

## Loading a copy while it arrives

An empty node now reads its own draft while the copy is written, so a slow loader never holds the sender up. The graph is used only if that draft has become the checkpoint. After any failure the node loads the file as before.

At first a replica that was a little too small then refused the copy, since its test of room counted the memory that the early load had taken. A tester found that.

A cluster of four with TLS started from freight at 100M edges, once on each build:

| Seconds | 0.11.0 | After |
| --- | ---: | ---: |
| two voters copy | 15.3 | 18.2 |
| they then load | 7.0 | 0.5 |
| the replica copies and loads | 13.7 | 9.2 |
| all are ready, which includes 15 s of rehearsing on full cores | 64 | 54 |

## The rehearsal gives way after a crash

Its threads have a low priority, but the compiler that it keeps busy does not. So after a crash it pauses until the node has caught up, for as long as under 15% of the cores are idle.

| Until a killed follower is ready: seconds, and its core-seconds | 0.11.0 | The new loader | And giving way |
| --- | --- | --- | --- |
| control room, 20M edges, 12,000 commits/s | 20.3, 15.6, 21.3; 39, 35, 40 | 18.7, 20.1, 20.1; 34, 38, 38 | 14.7, 21.8, 11.4; 28, 35, 23 |
| freight, 100M edges, 30,000 commits/s | | 25.7; 56 | 20.1; 42 |

The machine's load average ran from 75 to 157, and the times follow it. The price is a colder node, which gets its consoles back gradually.

We first paused the rehearsal after a clean stop too, and gave it the time back afterwards. It then played no round at all, since the first console ends it. Such a node is about to get the next one's consoles, so it rehearses as before.

## A checkpoint at a stop

A node that stops with over 2 s of applying since its last checkpoint now writes another at full speed, or hurries the one under way. It waits at most 2 s for that.
We stopped a lone voter under load, and read from its log how many seconds of commits were left to apply again. We did not time the return itself.

| Run | Without that checkpoint | With it | The stop took, s |
| --- | ---: | ---: | ---: |
| freight | 6.6 | 0.4 | 0.6 |
| control room, during an increment | 15 | 2.6 | 0.8 |
| control room, during a whole checkpoint | 11 | 7.3 | 2.5 |
| the same, and it did not end in time | 19 | 21 | 2.4 |

## Not built

| Option | Why not |
| --- | --- |
| A replica copies from the elected leader before there is a quorum | Two copies nearly fill the disk, so it would gain about 6 s by our estimate. It would delay the quorum on a real network, and feed a replica from a graph that no quorum has confirmed |
| 32 chunks in flight, and a flush every 64 MiB | Two copies took 6.6 s in place of 7.5, in one run each. A receiver's network thread allows about 600 MB/s. Slow links and a log on the same disk would pay |
| Checkpoints twice as often | Each repeats the table of retries, and we could not time what that does to the p99 |
| Raising the apply thread's priority | It needs a privilege, and would undo an operator's `nice` |
| Shorter pauses for a hub's delete | Deleting lazily needs a new feature level, and [the smaller changes that were tried](large-commits.md#deleting-a-hub) came nowhere near 25 ms |

## What is left

Applying is still one thread. On virtual machines of eight cores, 0.11.0 applied only 39,000 to 48,000 commits a second at 200M edges, with four cores idle, and a killed voter needed 318 s. A shorter start shortens that in proportion, but can't bring it near 25 s.
