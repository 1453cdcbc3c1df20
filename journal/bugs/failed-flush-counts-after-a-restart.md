# After a failed flush, a restarted voter took the unwritten entry for flushed

## Who found it

The tester of the log and its disks, a model.

## How it showed

A volume refused a write for a moment, and the voter exited, as it should. It was started again, read the entry from the page cache, and acknowledged it and all later commits. After a reboot its log had a hole, and `recover` lost 21 of 26 acknowledged commits.

## Cause

Linux marks the pages of a failed flush clean, keeps them, and reports the failure once. `Segment.open` called `force` to make what it had read durable, but that writes only dirty pages. A replica's `BlockLog` made the same mistake while it ran, and at a start.

## Fix

If the last segment has an entry that no seal or later record proves flushed, `Segment.secure` checks its records again and writes them to a new file, which replaces it. Only then are the log's end and the seal written.

Writing the records again in place was turned down without a trial: whether a file system maps those blocks afresh after an error differs between kernels. Cutting them off and appending them again could lose acknowledged entries, since a power cut can take a seal alone.

`BlockLog` keeps the blocks that no flush has stored. After a failed flush, or at a start for those past its `reached` file, it writes them to a segment of their own before it writes anything else.

A tester of this fix, a model, found two gaps. An idle replica never tried a failed flush again, and now does each second. And the copy kept a voter with a nearly full disk from starting, so the spare segment and the zeros now go first. Only that tester's script on a small volume shows the second.

The vote, the log's end, the applied mark and the witness are written afresh at each start, and checkpoints and small files get their names only after a flush has succeeded.

## Test

`SegmentLogTest.anEntryWhoseFlushFailedIsWrittenAgainBeforeItCounts`, `FailedFlushTest` and `ReplicaFilesTest.aFailedFlushIsTriedAgainWithNoFurtherCommit`.

## Cost

A voter that was killed during a flush copies one segment at its next start, which is 16 MiB and its last batch at most. A replica keeps up to 256 KiB of blocks on its heap. Neither was timed.
