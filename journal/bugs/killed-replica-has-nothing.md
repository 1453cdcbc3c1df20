# A killed replica's folder lacked commits that it had long served

## Who found it

The tester of replication and storage, a model.

## How it showed

A replica served revision 3001, idled for 20 s and was killed. `recover` on its folder gave revision 1, with no warning.

## Cause

Blocks were written only once 256 KiB had gathered.

## Fix

The apply thread hands each batch to the writer at once. The writer flushes at 256 KiB, and within a second. After a failed write it goes
back to large batches, or a full disk would get a file for each commit. A timer alone was the other choice, but then `kill -9` under load
always loses served commits.

## Test

`WholeReplicaTest.aQuietReplicaHasStoredAllThatItServes`.

## Cost

A write and a thread wake-up for each batch, and up to three more flushes a second. The speed was not measured. Blocks that are on their way
to the writer are still lost at a kill, since a slow disk must not delay consoles.

## What a replica has only in memory

If a majority of the voters is lost, those commits end with the replica's process. No rule of the replica's can prevent that. A commit is acknowledged before any replica has it, so the voters can be lost while it is still on its way.
To serve only what is on its disk would hide the loss from consoles, but would keep no commit more. And a process that is killed, or whose disk refuses every write until it is, has nowhere to put them.
To refuse `SIGTERM` would only have a supervisor kill it later. The cure is to acknowledge a commit only once that node has flushed it, which makes it a voter.
`testing/known-issues/recovery/replica-loses-what-is-in-memory.js` shows the case.

So the row stays. Losing a majority of the voters is outside what the cluster promises, and this is a limit of the salvage that follows.
