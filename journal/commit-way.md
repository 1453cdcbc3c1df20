# The way of a commit

## The problem

Three quarters of the time from a commit to a console passed before the revision was applied. We wanted an `ack_ms` of 2 at the median and under 10 at p99,
on no more cores. **The p99 now holds on freight. The median does not: it is 2.9.**

## Where the time goes

We stamped every seventh commit at 13 points, in all processes on one clock. Three voters and a replica shared 24 cores and one disk of a quiet virtual machine,
with freight at full size and no TLS. Cells are mean ms of the commits near the median, in the third run of each build.
The commit "Stamp the stages of a commit" has the stamps and the scripts.

| Stage | Before | After | With entries 0.5 ms apart |
| --- | ---: | ---: | ---: |
| from when it is due in the generator until a node has decoded it | 0.48 | 0.45 | 0.48 |
| to the leader's feed | 0.26 | 0.22 | 0.22 |
| waiting for the next entry | 0.63 | 0.62 | 0.34 |
| to a follower's disk thread | 0.35 | 0.28 | 0.31 |
| a majority's flush | 0.46 | 0.47 | 0.46 |
| until the leader begins to apply | 0.27 | 0.16 | 0.16 |
| applying | 0.24 | 0.26 | 0.18 |
| back to the node's socket thread | 0.35 | 0.34 | 0.30 |
| to the generator | 0.13 | 0.13 | 0.13 |

The generator's two ends and the flush come to 1.05 ms. A turn of a thread takes 0.06 to 0.1 ms, and costs the waker alone about 0.03 ms of CPU.
Raft's turns that are left take 0.44 ms, some of which is the network. Without any of them the median would still be over 2.4, so JRaft stays.

## What changed

1. The commits of one socket read wake the feed once. The first used to leave alone, and the rest then sat out the `Forwarder`'s gap.
2. Raft's network thread appends an entry and sends it. Two other threads of JRaft's did that in turn.
3. The thread that completes a majority tells the followers. The apply thread did, before it began, and only once it had finished all earlier entries.
4. The gap's timer is set by the thread that it will wake.
5. Old segments are freed 1 MiB at a time. One stall of 11 ms in a trace fell on such a deletion. No run isolates this.

They were timed together, but each of the first three shortens one stage: by 0.04, 0.07 and 0.11 ms. The builds took turns, and both had the stamps.

| | `fresh` p50 | `fresh` p99 | `ack` p50 | `ack` p99 | Applied on a follower, p99 | On the replica | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 4.6, 4.2, 4.1 | 15.5, 13.7, 13.2 | 3.5, 3.2, 3.2 | 11.5, 11.0, 9.9 | 9.9, 9.3, 8.5 | 11.3, 10.7, 9.7 | 11.2, 10.2, 10.2 |
| **after** | 4.1, 3.8, 3.8 | 12.0, 10.8, 10.9 | 3.1, 2.9, 2.9 | 9.5, 8.2, 8.8 | 7.8, 6.9, 7.3 | 9.3, 8.2, 8.9 | 10.2, 9.7, 9.5 |
| entries 0.5 ms apart, after the second run | 3.4 | 10.6 | 2.6 | 8.0 | 7.2 | 8.2 | 11.1 |
| the JVM's usual inlining, after the third | 3.9 | 11.8 | 2.9 | 8.8 | 7.6 | 8.9 | 10.0 |

- **The gap stays at 1 ms.** Half of it buys 0.3 ms of the median for 1.4 cores, and leaves the p99 alone.
- **Less inlining costs nothing that we could see** in a run of 32 s. So we did not try an AOT cache to have both.
- **Short scheduler slices gained nothing.** They took turns every 268 ms within one run. The `ack` p99 was 7.6 without them, 9.3 with them on the threads of a commit,
  and 7.6 with the sockets and the coordinator too.
- Not built: among three voters, a follower could apply an entry once it and the leader have flushed it, about 0.2 ms sooner. But a fresh read relies on no node
  being ahead of what the leader knows to be committed.

## The slowest percent

We expected the flush. On the quiet machine its p99 was 1.5 to 1.8 ms, and its p99.9 was 4 to 5.

- **Hot commits.** Of freight's slowest percent, 59 to 77% fell within 300 ms of one. Without those times the p99 is 6.6 to 7.4, and no stage stands out but the generator's own.
- **The start of a young collection on the leader.** The 0.3% of commits near its safepoints take 1.1 to 1.5 ms longer at the median. Each compiled method must then pass a barrier once.
  Those barriers were 0.4 to 3% of a node's CPU.
- **The disk, when others use it.** On a shared machine, one run had flushes of 134 and 186 ms, on both voters that we looked at together. No node was writing a checkpoint or
  deleting a file then. That is a likely cause of the rare long stalls in earlier figures, but does not prove it. One disk under all voters stalls a majority.
- **Deleting a hub.** Social deletes posts with very many likes, and all later commits wait. A replica begins only when its parent has finished, so it waits twice.

Only the far ends' records were fetched ahead of such a deletion, and now the leaves of their lists are too. In one cluster, where one voter lacked the change, the same entry
took 110 ms there, and 68 and 64 on the others. It still sets social's p99, which was 72.

We also fetched ahead a small vertex's far ends and its place among its label's members, which a profile put at a tenth of applying. Entries took turns with and without that.
A commit took 9.9 µs against 10.2 on retail, and 10.8 against 10.6 in a control room, so it went out again. The commit is "Fetch ahead all that names a vertex that is to be deleted".

## Huge pages, again

[An earlier attempt](collector.md#huge-pages-for-zgc) collapsed the whole heap twice a second, while it was in use, and stalled it. Now each piece is collapsed once, as it is prepared,
which is mostly before ZGC uses it. On social, 97% of the heap was then on huge pages, and the resident size was the same.

One of two followers ran without it. These are its samples of CPU against the other's, from one run of each workload on a busy machine:

| | View workers | Coordinator | Collector | Sockets |
| --- | --- | --- | --- | --- |
| a control room | 1,817, 1,715 | 1,040, 992 | 556, 502 | 1,304, 1,293 |
| social | 23, 25 | 345, 337 | 39, 34 | 801, 773 |

That is about 5% of the views' work, which is less than we hoped. Without the change, two followers had differed by up to 3%. Preparing took a second of CPU more on each node of the control room.
We did not measure what it does to the p99 or to the time for connecting.

Our first version touched each piece with a volatile read, which the optimizing compiler dropped after some hundred calls. `HeapTest` caught it.
