# Checkpoints

## The problem

At 200M edges and 30,000 commits/s, each voter was writing a checkpoint of 4.8 GiB most of the time, to the disk that holds
its log. Yet a restart straight after the bulk load took 158 s, where 60 s is the limit. Writing less often helps the first
and harms the second.

## Why the restart was slow

The first guess was that the schedule went by bytes. It already went by replay time too. But the checkpoint took the writer's
fair lock twice for each megabyte, to read the undo log's head and to move its hold. Under a bulk load the writer always has
that lock, for an entry of 256 KiB at a time, so the checkpoint crawled while the log grew. It now follows the published
position, and takes the lock a few times in all. We found this by reading, and did not time it apart from the rest.

## The options

| Option | At 200M edges, a voter writes | Built |
| --- | --- | --- |
| Whole checkpoints, as seldom as a restart allows | 4.8 GiB every two or three minutes, and more as the graph grows | no |
| The same, with voters taking turns | as much; it helps only where they don't share a disk, and needs agreement | no |
| A whole one, and one file of all changes since | that file again each time; in a bulk load it soon is the graph | no |
| A whole one, and a chain of increments | 190 MiB a minute, and 4.6 GiB once the chain has grown by half | yes |

The other rows are estimates. Increments cost commits nothing, because a cell's slot already holds the undo position of its last
change. An increment is a scan of the slots, and the retry table whole, which is 75 MiB of the 190.

- **Newest first.** The loader takes a cell from the first file that has it, so nothing is allocated twice. And the files in a row
  are one valid body, which a voter that is behind fetches as it always did.
- **Cell numbers are a node's own,** so an increment on the wrong parent would be wrong data. It is published only on top of the
  file that its graph was loaded from or saved as, and it carries its parent's checksum.
- **Replacement goes by waste, not by the chain's length.** In a bulk load increments are mostly new data. Loading 200M edges
  wrote 22 of them, and no whole checkpoint after the first.
- **Small graphs.** A fixed 10 s of replay made a power cut cost small voters 22 to 34 s, to save a checkpoint of 27 MiB. The
  bound now runs from 2 to 12 s with the size of the last one.

## The pace

A probe flushed 3 KB each millisecond while another process wrote to the same disk. Four turns of 0.8 s each, in one run, on a
machine with other work. Times are in ms.

| The writer | p50 | p90 | p99 | p99.9 | MiB/s |
| --- | --- | --- | --- | --- | --- |
| none | 0.15 | 0.24 | 0.37 | 0.9 | |
| flushes of 1 MiB, resting half the time (as before) | 0.22 | 0.41 | 0.85 | 3.2 | 358 |
| flushes of 1 MiB, with no rest (now only when late) | 0.25 | 0.45 | 2.2 | 6.1 | 423 |
| flushes of 1 MiB, paced | 0.18 | 0.34 | 3.2 | 6.9 | 63 |
| **flushes of 256 KiB, paced** | 0.17 | 0.29 | 0.54 | 3.7 | 63 |
| `O_DIRECT`, 256 KiB, paced | 0.17 | 0.29 | 0.59 | 3.2 | 63 |

`O_DIRECT` gained nothing at that pace. Deleting 2 GB at once, on ext4 with `discard`, stalled the probe for 36 ms. Cutting
8 MiB off at a time kept it under 5 ms, so replaced files shrink first, unless somebody is reading them.

A replica never flushed its blocks, which left the kernel to write half a minute of them at once. It now flushes every 256 KiB.
The first try passed `DSYNC` to `Files.write`, which writes 8 KiB at a time: the replica fell so far behind that it dropped blocks.

## Measured

One voter with 200M freight edges, on ten cores shared with other work, and with its folder **in memory**. One run each.

| | |
| --- | --- |
| ready after `kill -9` straight after the load: 6.7 GiB of checkpoint | 25 s |
| the same with almost no log | 16 s |
| the same after 195 s at 30,000 commits/s, about 45 s of them since the last checkpoint | 35 s |
| an increment at 30,000 commits/s | 185 to 196 MiB in 3.3 s, once a minute |
| the whole checkpoint that replaced the load's chain, at 30,000 commits/s | 4,739 MiB in 69 s |

These predate the loader's helpers. Loading 80M edges took 3.0 to 10.0 s without them and 2.6 to 4.1 s with them, in six
alternating runs each: most of the difference is [the first touch of memory](store.md#stalls).

## Limits

- The worst moment to restart is just before a whole checkpoint ends, with up to 28 s of log, by a warm JVM's pace. It was not timed.
- Damage to an old file lasts until the next whole checkpoint, or until a reader finds it.
- Restarting with a cold page cache reads up to 1.5 times the graph, plus an increment, from the disk.
