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

**It is fixed only in part, and remains a known issue.** `CommitRoom` derives the three bounds from the heap, and each admits one commit of any size.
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
reference to the entry last read. With all four, one run in three still died. To try: free the graph's and the encoder's buffers after a large commit.

## Test

`VoterTest.aSmallLeaderLogsLargeCommitsInTurnAndRefusesThoseThatDoNotFit` and `FeedTest.aSmallHeapHoldsFewerBytesOfCommitsButOneOfAnySize` fail without the bounds.
`testing/known-issues/staying-up/flood-of-commits-kills-the-leader.js` shows what is left.

## Cost

A node with under 2 GiB of heap answers `overloaded` sooner, and a small leader logs large commits one after the other. Speed was not measured.
