# Routing beside the coordinator, on one crew of threads

One thread routed every commit, advanced a share of the views and cut every group. On the plain control room it was 77 to 82% busy.

## Where the time went

We stamped a sample of pushes from apply to the hand-off to a socket thread. The node was one voter on six cores, with 20M edges, 10,000 consoles and 30,000 commits/s; retail has a tenth of that graph and of those consoles.
The rest of the machine was busy. Times are in ms, for the push in the middle and then for the mean of the slowest 1%, in stretches without a hot commit. Each row is one run.

| Workload | Design | Waiting | Routing | Until the views have their changes | Advancing and cutting | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| control room | before | 0.4; 1 to 7 | 0.35; 1 to 6 | part of routing | 0.9; 7 to 21 | 1.5 to 2.0 | 8 to 30 |
| control room | after | 0.05; 0.2 | 0.3; 0.6 | 0.06; 0.3 | 0.6; 2.5 | 1.0 | 3.3 to 5.7 |
| control room, on a noisier host | after | 0.1; 0.3 | 0.4; 0.9 | 0.2; 1.2 | 1.1; 7.3 | 1.8 | 10 |
| arena | after | 0.04; 0.4 | 0.3; 0.9 | 0.03; 0.2 | 0.4; 1.9 | 0.8 | 3.3 |
| retail | before | 0.14; 3 | 0.25; 1.3 | part of routing | 1.2; 13 | 1.6 | 13 |

The turn that took a hot commit lasted 17 to 36 ms. Finding its views took 0.6 of that. The rest was cache misses, in telling each view and each of its groups.

## Options

| Option | Verdict |
| --- | --- |
| Shards of consoles, each with its own views | not built again. They lost in [routing.md](routing.md#one-coordinator-or-shards), since each repeats the probes and the shared views |
| Several batches routed at once | not built. One at a time, with more threads for a larger one, keeps batches growing under load |
| **Routing ahead of the coordinator, and the coordinator as a role that any thread takes** | built |

## What we built

**The sweeper** routes a batch while the last one's views advance. Any new watch can now be late for a batch that the coordinator has yet to take.
Holding its view until then would have woken all the dependents of a shared part. So such watches are looked up in each batch as it is taken.
A batch that is too large or too dear is still routed by the coordinator, merged.

**The crew** is one pool for routing, turns and advances. A thread that ends one of these goes on to the next, and wakes another only if more waits.
In one run whose settings changed each second, lending all but the smallest batches took the median from 1.70 ms to 1.29 for the same CPU. Turns now take about 0.27 cores on the control room.

**Deferrals** keep a burst's changes as plain numbers until each view's turn. The hot commit's turn fell to 1.5 ms.

**Cheaper misses.** An event that nobody watches takes no lock, and a small filter spares a grid most look-ups of empty cells. Switched on and off each second, the two took
making and probing events from 9.8 µs a commit to 7.7 on the arena, and from 6.7 to 6.4 on the control room.

## The race

The plain control room ran at full size, on three voters and a replica of a quiet machine. `69f0f823` and `269a4ece` took turns.

| | Before | After |
| --- | --- | --- |
| `fresh_ms` p50 | 9.6, 7.9, 7.4 | 6.8, 6.7, 6.4 |
| `fresh_ms` p99 | 40.1, 23.7, 34.8 | 24.1, 20.8, 18.7 |
| `ack_ms` p99 | 26.3, 15.4, 25.3 | 18.4, 14.5, 12.0 |
| the worst hot commit | 256, 215, 194 | **258, 388, 306** |
| p99 of untouched groups meanwhile | 123, 64, 64 | 78, 73, 54 |
| cores | 16.2, 15.2, 14.6 | 15.7, 15.3, 15.0 |
| the engine's share of those | 6.9, 6.7, 6.5 | 7.0, 7.0, 6.7 |

**Hot commits got worse there.** We then found that the crew started its threads on demand, so that one could inherit the low priority of a hot commit's thread,
and later hold the coordinator's role. They now all start at once. The race was not run again, so that may not be the cause. One run of the whole rig on another machine then gave 179 ms, with 40 for untouched groups and a p99 of 17.
On one node with six cores of its own they took 90 and 109 ms, against 117 before, and the arena's took 81 and 100.

## What failed, and wrong guesses

- We had routing at 16 to 25 µs a commit, and lending and cutting at 7 µs a group. On a real node routing took 5 to 11, and a cut alone 1 to 2. Advances are most of the engine.
- A burst's views ran on the crew, at its priority (`287d0967`). On four nodes of a crowded machine, with a hot commit each second, the last hand-off took 226 ms with six threads, 284 with two, and 245 with the low-priority ones.
  That told us little, so those stay. With a yield before each chunk, one node took 190 to 225 ms, where it had taken 100.
- Fetching the vertices of a run of events ahead gained nothing: 6.3 µs a commit against 6.4, and 8.2 against 7.7. It is in `287d0967`.
- Waking fewer threads saved at most 4% of the engine's CPU, and cost the control room 0.15 ms.
- Taking a burst's returns before the rest of it starved that rest, because a view that was lent again kept its burst's rank. It now gets a new one.

## What is left

Shared parts still advance within a turn, since lending one wakes all its dependents. Bursts that a part or a heavy client causes are not deferred.
The merged pass still needs `ParallelLoop`, `Floods`, `ThinnedIndex` and `Growth`.
