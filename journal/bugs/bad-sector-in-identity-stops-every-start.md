# A bad sector in `identity` stops every start

## Who found it

A tester of storage, a model.

## How it showed

If the disk can't read `identity`, the node names the file and exits, at every start. The other voters could make up for it.

## Cause

The [fix for the other small files](bad-sector-in-small-file-stops-every-start.md) first asks the voters of the same cluster, and this file is what says which cluster that is.

## Fix

A node keeps `identity-copy`, and writes an unreadable `identity` again from it. Taking the file for a damaged one had been tried, and [lost data](passing-read-error-empties-only-voter.md).

The copy is deleted before the identity changes, so it can't bring back an old cluster, or undo the mark of `grow`. An earlier release doesn't do that, so each start writes the copy afresh.

## Test

`BadSectorTest.anUnreadableIdentityIsWrittenAgainFromItsCopy` failed without the fix. `theCopyDoesNotFreeAFolderThatHasBeenGrown` guards it.

## Cost

One small flush at each start. A folder has no copy until this release has run on it.
