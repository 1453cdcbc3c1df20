# The manual's choice of a folder lost commits that another folder held

## Who found it

The tester of the operator's tools, a model.

## How it showed

A leader that was cut off logged a burst that never committed. Its folder showed the highest revision, so it was chosen over a replica that
held 20 acknowledged commits.

## Cause

`recover` printed only the revision at the end of the log.

## Fix

It also prints the last commit that the folder knows to have committed, with its digest. `--holding` refuses a folder whose history lacks
such a commit. Choosing by the confirmed revision alone would be worse after a power cut, when a voter's record of it is stale but its log
is whole. Choosing by time fails for a leader that was paused.

## Test

`RecoveryTest.aLongerLogIsRefusedIfItLacksACommitThatAnotherFolderConfirms`.

## Cost

The operator has one more value to copy. A voter's folder of 0.3.0 confirms only its checkpoint.
