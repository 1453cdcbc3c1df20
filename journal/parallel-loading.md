# Loading on all cores

## The problem

At 200M edges [one thread loaded a checkpoint for 28 to 51 s](where-the-time-goes.md), while the other cores were idle. A restored cluster does that three times in a row: on the first voter, on the voters that copy from it, and on the replicas.
Each node then warmed up for 15 s.

## The design

No format changed. One thread reads frames and checks their running checksum, and helpers do the rest.

1. **Cells.** A helper takes a whole frame. Under one lock it claims a batch of cells and allocates their blocks, which touches none of the graph's memory. It then copies the values beside the others.
   All of an increment is stored before its parent begins, so the newest value wins.
2. **Ids.** Helpers read stretches of entities, and put their hashes into the index by compare-and-set. An entry that finds no slot nearby waits for the usual `add` at the end, so no page ever fills.
3. **Copies** flush every 8 MiB, on another thread. A profile showed a download waiting for its flush half of the time.
4. **The warm-up** starts once the node's checkpoints, or what has arrived of a copy, show a large graph. Its 15 s still count from when the graph is there, so no node is colder than it was.

An increment's scan for changed cells now runs through a page of slots in one loop. With nothing changed at 20M edges, that took 31 to 33 ms in place of 66 to 103.

| Option | Verdict |
| --- | --- |
| An allocator for each thread, merged at the end | A prototype had it. Claiming and allocating take under 5% of the load's CPU, so one lock is enough for about 20 cores, and the allocator is unchanged |
| Hashing ids while the frame is in the cache | Not built. It needs a second reader of records, and would save the 11% that reading them again takes |
| Loading a copy while it arrives | Not built. Three fifths of the work is the index, which needs every cell first. The overlap would hide only the rest, and needs memory for two graphs unless the node is empty |
| Replaying less log, by writing increments more often | Not tried. Each repeats the whole table of retries, and a chain of them soon forces a whole checkpoint |

## Measured

The control room at 200M edges has a checkpoint of 7 GiB. A lone voter started on it with 24 cores and a warm page cache, in turn with the build from before these changes. The new build also prepares its heap as it starts.

| Seconds from its start | Before | After |
| --- | --- | --- |
| it leads | 45, 30, 28 | 18, 19, 18 |
| it is ready | 60, 44, 42 | 22, 23, 23 |

In one of the new runs its port was open after 6 s, and the load took 11 s more. That is far from the 1 s that reading the file needs, and we have not profiled it at this size.
[A whole cluster](figures-with-churn.md#200m-edges) was ready after 84 to 107 s, most of it for the copies. We did not time the rarer flushes by themselves.

## Wrong guesses

- We first timed 20M edges on six cores that other work was using. The old and the new loader took 4.1 and 4.6 s against 3.9 and 2.9, which showed nothing.
- More helpers are not free in a cold JVM. With 31 of them, that load took 28 core-seconds in place of 11, probably because they share the counters of code that is not yet optimised. At most 24 steps are now under way.

## What is left

- Two voters took about 40 s to copy 7 GiB each to one disk, and the replica began only after them.
- Property indexes are still built after the load, each by one thread.
- Replaying the log and catching up take one thread.
- A replica's copy is written by one thread, at about 500 MB/s.
