# The steps of a recovery chose a folder from before an earlier one

## Who found it

The tester of a fix, a model.

## How it showed

A disk that was away during one recovery had the highest confirmed commit at the next. The live cluster's folder was refused as one that
would lose commits, and the old one, which had none of the new cluster's, was chosen.

## Cause

Neither the manual nor the refusal told the operator that the folders were of different clusters.

## Fix

The refusal says so, and the manual's second step leaves out other clusters' folders. The command sees one folder at a time, so it can't tell
which cluster ran last, and it accepts the old folder if it is given that folder's own commit.

## Test

`RecoveryTest.aCommitOfOneClusterIsNotTakenToBeInTheCheckpointOfAnother`.

## Cost

None.
