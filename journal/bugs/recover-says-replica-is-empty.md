# `recover` called a replica's full folder empty

## Who found it

The tester of the operator's commands, a model.

## How it showed

After a start as a voter, or a look with `set-aside`, `recover` said that the folder "holds no data". Where it did work, it said to start
the node again, which for a replica founded an empty cluster.

## Cause

Any file in `raft/` made it take the folder for a voter's, and refuse for want of a log.

## Fix

It reads checkpoint, log and blocks in every folder, and refuses only if they give no commit. Its advice says to start a voter on the
folder.

## Test

`RecoveryTest.aLookAtAReplicasLogDoesNotHideItsBlocks`.

## Cost

The folder of a cluster that never had a commit is now refused too.
