# One failed write made a replica's later commits useless for a recovery

## Who found it

The tester of the operator's tools, a model.

## How it showed

A replica's disk was full for one second. It served for 30 s more and was stopped cleanly, and `recover` kept 43 of 1,215 commits.

## Cause

A batch that the disk refused was dropped, and no block after a gap can be used until the next checkpoint, which nothing asked for. A quiet replica did not even try again.

## Fix

`BlockBacklog` keeps refused blocks, and they are tried again each second and at a stop. It keeps the ends of segments in their order too, since a checkpoint deletes whole segments.
Past a thirty-second of the heap, or 64 MiB behind a disk that hangs, blocks are still dropped, and a checkpoint is tried until one is saved. A stop does not wait for that. The tester's script now keeps all commits.

A tester of this fix, a model, showed that blocks which the disk refused just after a stall were not tried again on a quiet replica. Each append now asks for the next flush itself.
It and a second tester showed that only a commit started the checkpoint, so a quiet replica kept its gap. The flush's timer now starts it too.

The first tester also showed that `recover` named only a kill and a power cut as ways to lose commits with no trace, though a read-only disk does so too. A replica can leave no trace on a disk that takes no writes, so the warning and the manual now name that case.

## Test

`ReplicaFilesTest.blocksThatTheDiskRefusedAreWrittenLaterThoughNoMoreCome`, the test after it, and `BlockBacklogTest`. `ReplicaFilesTest.aCheckpointMakesUpForDroppedBlocksThoughNoMoreCome` has the checkpoint.

## Cost

A replica whose disk refuses writes uses up to a thirty-second more of its heap.
