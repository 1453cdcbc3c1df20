# An only voter that had lost its epoch set the right data aside

## Who found it

A fixer of replication, a model, by reading. A later fixer, also a model, reproduced it.

## How it showed

Release 0.7.0 shrank a cluster to one voter, which later lost both files of its epoch. A voter that had been removed while down started again, and the only voter moved all its data to `set-aside-1`.

## Cause

A voter with no epoch takes 1. The removed voter had 2, which looks like a growth that the first has missed.

## Fix

An only voter that starts with a history and no epoch first writes the file `epoch-lost`. With that file it halts where it would have set its data aside, and tells the operator both possibilities.
Nothing in its folder can choose between them. A leader of several voters that sends it entries still makes it give way, since a removed voter can't be elected.

[A later fix](missed-epoch-sets-data-aside.md) has replaced that file with a comparison of the logs.

## Test

`LoneVoterTest.oneThatHasLostItsEpochHaltsAndKeepsItsData` and `testing/old-disks/voters/lost-epoch.js` failed without the fix.

## Cost

The voter exits each time that the removed one reaches it. An outgrown folder of release 0.2.0, which had no epoch, may now need the operator too.
