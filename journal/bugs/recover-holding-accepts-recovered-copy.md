# `recover --holding` accepted a recovered copy that lacked the commit

## Who found it

The tester of a fix, a model.

## How it showed

The manual has each folder's copy recovered, to see what it holds. A deposed leader's copy then passed `--holding` for a commit that it
lacked, and printed its uncommitted tail as confirmed. All 20 acknowledged commits were lost.

## Cause

A recovery folds the log into a checkpoint, and all of a checkpoint counted as confirmed. Any commit at or below the confirmed revision
was taken to be held, with no look at its digest or its cluster.

## Fix

The digest is compared wherever the folder knows it. Before the checkpoint it doesn't, and there the commit must be of the same cluster,
so the printed commit now ends in a hash of the cluster's id. A recovery also saves the confirmed commit, the term and the digests after
it in the file `lineage`. Until the new cluster logs anything, another recovery goes by that, and so judges the copy as it did the original.
Refusing every recovered folder would have been simpler, but an operator would then pass over the best copy, and an interrupted run
could not be repeated.

## Test

`RecoveryTest.aFolderThatWasRecoveredIsJudgedAsItWasBefore` and `aCommitOfOneClusterIsNotTakenToBeInTheCheckpointOfAnother`.

## Cost

A new file, of version 1, with 16 bytes for each unconfirmed entry. It stays in the folder. Speed was not measured.
