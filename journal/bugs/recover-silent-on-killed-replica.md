# `recover` did not say that a killed replica's last commits may be missing

## Who found it
The tester of replication and storage, a model. This is what [an earlier fix](killed-replica-has-nothing.md) left open.

## How it showed
By reading: a replica that is killed loses the commits that it had served and was about to write, and `recover` printed no sign of that.

## Cause
A replica serves first and writes afterwards, so that a slow disk never delays a console. The record of how far it had got is written later still.

## Fix
`recover` now says so for every folder whose last commits are a replica's, and advises comparing it with a voter's.

The loss itself stays. Noting each revision in a mapped file before serving it would let `recover` count the commits after `kill -9`, though not after
a power cut. But a store to such a file can wait for the disk, which is what a replica must not do.

## Test
`RecoveryTest.onlyAReplicasDataIsSaidToEndWhereCommitsCanGoMissingUnseen`.

## Cost
One more line of output, also for a replica that was stopped cleanly.
