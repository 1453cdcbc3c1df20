# A flood of large commits runs a voter out of heap

## Who found it

The tester of the core, a model.

## How it showed

Five writers of 15 MB killed a voter with 512 MiB of heap, and 100 writers of 1 MB one with 256 MiB. Two runs at 1 GiB held.

## Cause

The bounds of `Forwarder`, `Batcher` and JRaft's log in memory were fixed, whatever the heap. Heap dumps showed more that nothing counts, with commits of 15 MB:

- The graph's reusable buffers keep their largest size: about 135 MB in the writer, and 45 MB during a checkpoint.
- A client's pending commit keeps its encoder, and so 37 MB of buffers, until it is answered.
- Each link from another node may hold one commit that is still arriving, and each follower takes a copy of an entry.

## Fix

It took three releases. First, `CommitRoom` derives the three bounds from the heap, and each admits one commit of any size.
`Batcher` also waits while unapplied entries take a sixty-fourth of the heap.

| Flood | Runs that held |
| --- | --- |
| 100 writers of 1 MB, 256 MiB | 3 of 3 |
| 20 writers of 8 MB, 512 MiB | 3 of 3 |
| 10 writers of 15 MB, 768 MiB, where release 0.6.0 died | 3 of 3 |
| the same, 640 MiB | 2 of 2 |
| the same, 512 MiB, three voters | 3 of 4 |
| the same, 512 MiB, five voters | none of 6 under ZGC, and 1 of 1 on two cores |

These were tried for the last row and dropped: a separate bound for a node's own clients, a retry after a second, one large commit at a time, and a soft
reference to the entry last read. With all four, one run in three still died.

In 0.8.0 the graph and the encoder give their buffers back after each large commit, and the graph makes two copies fewer. After two commits of 15 MB it had kept 117 MB
of heap, and an encoder 40 MB. These runs have five voters and take 30 s each:

| Flood | Runs that held |
| --- | --- |
| 10 writers of 15 MB, 512 MiB, where 0.7.0 died in its one run | 3 of 3 under G1, and 3 of 3 under ZGC |
| the same, 384 MiB | 1 of 1 under each |
| 20 writers of 16 MB, 384 MiB | 1 of 1 |
| 20 writers of 8 MB, 256 MiB | 1 of 1 |
| 20 writers of 10.5 MB, 256 MiB | 0 of 1 |

The last heap held about twenty copies: those being decoded, arriving from other nodes, in the log, on their way to each follower and in a checkpoint.
In 0.9.0, their number no longer grows with the nodes or the writers.

- A node reserves a forwarded message of over 1 MiB from its pending bytes once it knows the length. With no room, it reads past the message and answers `overloaded`.
  Making the sender wait would have stopped that link's heartbeats too.
- The appends of an entry of over 4 MiB share the leader's own array, where JRaft kept a copy for each follower.
- The log and a checkpoint write a long value without copying it whole, and the entry that was last read is held softly.

With 20 writers of 10.5 MB and 256 MiB, this build held in 4 of 4 runs. Release 0.8.0 took turns with three of them, and held in 1.
It also held once more, and once each with 60 writers, with 60 of 3.9 MB, and with six cores.

## Test

`VoterTest.aSmallLeaderLogsLargeCommitsInTurnAndRefusesThoseThatDoNotFit` and `FeedTest.aSmallHeapHoldsFewerBytesOfCommitsButOneOfAnySize` fail without the bounds. `LargeCommitTest` fails if the buffers are kept.
`FeedTest.aLeaderWithNoRoomRefusesALongCommitWithoutReadingIt` and `AppendWindowTest.theAppendsOfALongEntryShareItsBytes` cover the last step.

## Cost

A node with under 2 GiB of heap answers `overloaded` sooner, and a small leader logs large commits one after the other. Each log entry with a value of over 1 MiB allocates its buffers anew. Speed was not measured.
