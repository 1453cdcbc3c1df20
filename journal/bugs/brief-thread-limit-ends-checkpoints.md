# One thread that could not start ended a voter's checkpoints for good

## Who found it

The tester of the operator's tools, a model.

## How it showed

After a brief limit on tasks, as a container has, the log grew without end and `SIGTERM` no longer stopped the voter.

## Cause

JRaft swallowed the error from starting the checkpoint's thread, and waited for that checkpoint for ever.

## Fix

Such a checkpoint now counts as not written, and is tried again. Any other fault in starting one halts the node.

That alone did not help, since JRaft passes the result on through a pool that also needed a new thread, and lost it. So a task for which no thread
can start now waits for one that the pool has, and each pool starts with one. A second attempt halted the node if the pool was empty,
which did nothing: on a thread of JRaft's, the handler of uncaught exceptions is not ours.

## Test

`CheckpointStartTest` and `DaemonThreadsTest.aTaskForWhichNoThreadCanStartWaitsItsTurn`.

## Cost

Two threads start earlier. Speed was not measured.
