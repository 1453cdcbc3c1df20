# Pushes first on one core

A one-core replica served 500 consoles, and the target is 2,000 at a `fresh_ms` p99 of 50 ms. It uses under four fifths of its core
there, so the trouble is who gets the core: reads, checkpoints and marking shared it evenly with pushes.

`d6101fa` gives those threads nice 10, keeps ordinary batches on the coordinator, and cuts the young generation from 64 MiB to 24.
The three were measured only together. Java's thread priorities had no effect, even with `-XX:JavaPriority1_To_OSPriority`, and
would not reach the collector, so the node finds its threads by name.

Each run had 20M freight edges, 2,000 consoles and 30,000 commits/s, for 30 s after 25 s of warm-up. One voter, the replica and the
bench were pinned to separate cores of an 8-core virtual machine. The builds took turns on two such machines.

| | `fresh_ms` p50 | `fresh_ms` p99 | worst `hot_ms` |
| --- | --- | --- | --- |
| before | 14.0, 14.8, 16.0 | 102, 124, 308 | 279, 323, 787 |
| after | 12.7, 13.1, 13.1, 13.3 | 52, 62, 66, 125 | 308, 317, 350, 395 |

**The target is missed.** In the run of 62, most seconds had a p99 of 22 to 45 ms, and the worst held a hot commit.

On a one-core virtual machine of its own, the p99 was 325 ms. A tunnel and the host took nearly a third of that core. In an earlier run there,
straight after a bulk load and before views shared sub-results, it was 1,348 ms, and at least one push came 69 s late. The
likely cause is below.

## The hot commit, and what a low priority costs

The seconds with a hot commit set the p99. Its 1,200 views went to the worker, which took half of the core from everyone else. `9f211ad5` lowers the worker too.
Four 6-core virtual machines each ran a voter, the pinned replica and the bench, and each cell has one run on each machine, in the same order.

| background threads | `fresh_ms` p99 | at 70,000 commits/s: pushes/s | and the worst `fresh_ms`, in seconds |
| --- | --- | --- | --- |
| nice 10, without the worker | 58, 82, 118, 181 | not run | not run |
| nice 10, with the worker. On the second and fourth, the compiler too | 48, 55, 50, 58 | 5,230, 545, 306, 302 | 3, 25, 26, 23 |
| **nice 5, with the worker** | 51, 79, 417, 49 | 3,565, 2,857, 1,026, 3,298 | 12, 11, 9, 11 |

A node that has fallen behind has large batches, so nearly all its views go to the background. At nice 10 that gets a fortieth of a core which four other threads
want, and pushes all but stop. This would explain the push that came 69 s late. We chose 5, since a node must outlast an overload. The run of 417 had a
normal median, and we did not find its stall. Batches 5 ms apart gave 57 on the fourth machine, and a young generation of 12 MiB gave 58, so neither was kept.

**The target is borderline on a core of its own, and missed on one-core virtual machines.** On those the host took a fifth of the core and the tunnel about a sixth. Ten of them
with 2,000 consoles each fell behind at once: the median was 6 s at nice 10. Nine, with nice 0, 4 or 10, had a median of 179 ms and a p99 of 6.8 s.
The machines differed more than the settings did. Consoles moved from the slow ones to the fast, which then held up to 4,400.
