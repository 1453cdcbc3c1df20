# A bug of recovery that stays open

It has a script in `testing/known-issues/recovery`.

## bad-sector-in-identity-stops-every-start

If the disk can't read `identity`, the node names the file and exits, at every start. The other voters could make up for it.

Taking such a file for a damaged one was tried, and it lost data: an error that passed after a few seconds made an only voter delete everything
(see [that bug](bugs/passing-read-error-empties-only-voter.md)). The [fix for the other small files](bugs/bad-sector-in-small-file-stops-every-start.md) first asks
the voters of the same cluster, and this file is what says which cluster that is. A second copy, as the epoch has, would do, and has not been tried.
Staying down loses nothing, and the operator can give the node an empty folder.
