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
straight after a bulk load and before views shared sub-results, it was 1,348 ms, and at least one push came 69 s late. We
did not find the cause, and saw it once. The low priority of the slow lane is a suspect.
