# `recover` named no gap when the whole log was gone

## Who found it

The tester of a fix, a model.

## How it showed

With a voter's segments and `raft/end` deleted, or all of `raft/`, `recover` kept the checkpoint alone, said nothing of the 21 revisions after
it, and kept no old files. The same went for a replica without `blocks/` and `reached`.

## Cause

Only the log's own files said how far the log had gone.

## Fix

`recover` names a gap if the witness has seen a later revision than it reaches. It also does if a checkpoint lacks the files that always
go with one: a voter's vote and the end of its log, or a replica's blocks or `reached`.

## Test

`RecoveryTest.aVotersLogThatIsGoneIsNamed` and `aReplicasLogThatIsGoneIsNamed`.

## Cost

A node that stopped just after it got a checkpoint, with nothing logged since, may get the warning though it lost nothing.
