# `set-aside` took a stale mark for proof after a return to 0.2.0

## Who found it

The tester of the operator's tools, a model.

## How it showed

Each voter was tried on a newer release and put back to 0.2.0, which then acknowledged 100 commits. `set-aside` called them unapplied, every
voter agreed, and the cluster came up without them.

## Cause

Release 0.2.0 leaves `raft/applied` as it finds it, and the mark was believed whatever had happened to the folder since.

## Fix

That release doesn't keep `raft/end` either. So a log whose records go past that file makes the mark unknown, and a voter doesn't drop an
entry whose proof has gone since it was set aside. To keep ordinary faults from looking the same, the end is now raised before the
record that seals a batch, and is flushed when a voter stops or halts. A stamp in the vote file was considered, but 0.3.0 doesn't write
one, so its folders would have lost their proof.

## Test

`UnfoundedSetAsideTest.theMarkIsNoProofOnceAReleaseThatDoesNotKeepItHasRun` and `anEntryStaysIfSuchAReleaseHasRunSinceItWasSetAside`.

## Cost

One more flush at a stop or a halt (not measured). No format changes. A voter of 0.3.0 that was killed between those two writes, or lost power
soon after it halted, has no proof, and needs `--accept-loss`.
