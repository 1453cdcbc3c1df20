# A bad sector in `identity` stops every start

## Who found it

A tester of storage, a model.

## How it showed

If the disk can't read `identity`, the node names the file and exits, at every start. The other voters could make up for it.

## Cause

The [fix for the other small files](bad-sector-in-small-file-stops-every-start.md) first asks the voters of the same cluster, and this file is what says which cluster that is.

## Fix

**None; it is still a known issue.** Taking the file for a damaged one was tried, and [lost data](passing-read-error-empties-only-voter.md). A second copy, as the epoch has, would do, and has not been tried. Staying down loses nothing.

## Test

`testing/known-issues/recovery/bad-sector-in-identity-stops-every-start.js` shows it.

## Cost

None.
