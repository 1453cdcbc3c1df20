# A replica that is short of disk deletes the last copy of lost commits

## Who found it

The fixer of the replica's lost history, a model, by reading its own fix.

## How it showed

An only voter and its clock were put back to a snapshot. The replica took a copy of the graph, and with 100 MiB free it deleted `before-copy-1`, which had the last copy of 50 commits.

## Cause

Nothing tells a replica [which of those folders matters](clock-put-back-hides-a-lost-history.md).

## Fix

A node deletes a kept folder only with proof that several voters hold its commits. [Keeping histories](../keeping-histories.md) has the design.

## Test

`KeptHistoriesTest.aFullDiskCostsNoFolderThatTheVotersAreNotKnownToHold`.

## Cost

The operator of a cluster with one voter deletes the kept folders.
