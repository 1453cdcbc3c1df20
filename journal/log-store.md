# The log store

**Problem.** Every acknowledgement waits for an append and a flush on two voters. In the first trial of JRaft, its stock
RocksDB store had a p99 of 123 ms at 300,000 commits/s, against 7 ms for a throwaway file. The restart rules also need to know
what is durable, and whether a bad record is a torn write or damage, before Raft starts.

## Options

Commit `a75eb0f` has both: `-Dabreast.stockLog=true` puts a new cluster on RocksDB 8.8.1. The machine was shared and busy
throughout (load average 28 to 59 on 32 cores), so the stores took turns.

One append and flush each millisecond, in one process, 8,000 appends each, in ms:

| Entry | Store | p50 | p99 | p99.9 | max |
| --- | --- | --- | --- | --- | --- |
| 3 KB | segments | 0.41 | 4.0 | 7.0 | 12 |
| 3 KB | RocksDB | 0.64 | 4.5 | 8.5 | 11 |
| 30 KB | segments | 0.42 | 2.3 | 5.6 | 7.7 |
| 30 KB | RocksDB | 0.78 | 3.7 | 9.5 | 95 |

Three voters under `abreast bench` with transfers, three runs each. All processes fought for 16 cores, so these rank the stores
and say nothing of the product's speed.

| | Segments | RocksDB |
| --- | --- | --- |
| `ack_ms` p50 at 30,000/s | 5.4 to 15 | 16 to 29 |
| `ack_ms` p99 at 30,000/s | 24 to 58 | 61 to 110 |
| peak commits/s | 124,000 to 242,000 | 103,000 to 175,000 |
| a voter's resident memory, 1 GiB heap | 1.2 to 1.5 GiB | 1.4 to 1.8 GiB |
| jar | none | 61 MB |

**We chose segments.** They flush sooner, showed no long stall, and can tell damage from a torn write. Peak throughput doesn't
separate the two: the busiest thread is the one that applies commits.

## Its design

- Files of 16 MiB are filled with zeros ahead of use. Overwriting changes no metadata, so the flush skips the file system's
  journal: 0.17 ms against 0.31 ms on the quiet machine. Files are named by a counter, not by their first index, so moving to
  the next needs no rename.
- Each record says how much of the log had been flushed before it, and a seal follows the last. A bad record with such proof
  behind it is damage; without, it is a torn write. An only voter drops the second and refuses to start on the first.
- JRaft reads the whole previous entry on every append, just for its term, so the newest megabyte stays in memory.

Not built: appending with `O_DIRECT` and `O_DSYNC`. A probe took 0.10 ms for 4 KiB against 0.22 with `fdatasync`, which is
a thirtieth of an acknowledgement, and not every file system has it.

## Checkpoints beside the log

This was the first pace. [Increments](checkpoints.md) have replaced it.

A probe flushed 3 KB in a loop while another process wrote, and rested for as long as it had worked. Six turns of a second each:

| The writer | Probe p50 / p90 / p99, ms | MiB/s |
| --- | --- | --- |
| none | 0.42 / 0.67 / 1.9 | |
| flushes every 256 KiB | 0.44 / 0.76 / 2.3 | 110 |
| **flushes every 1 MiB** | 0.49 / 1.06 / 2.5 | 249 |
| flushes every 4 MiB | 0.45 / 2.11 / 4.2 | 352 |
| `O_DIRECT`, 1 MiB at a time | 0.60 / 1.13 / 2.6 | 521 |

`O_DIRECT` is twice as fast for the same harm, but not every file system has it. It is the next thing to try if checkpoints
are too slow.

We first rested for the time spent encoding too. A 545 MiB checkpoint then took 6 s, and a slow checkpoint means a long log to
apply after a restart. So only a machine with one or two cores kept that.
