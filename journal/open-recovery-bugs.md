# A bug of recovery that stays open

It has a script in `testing/known-issues/recovery`.

## bad-sector-in-small-file-stops-every-start

If the disk can't read `raft/vote`, `raft/end` or `raft/witness`, the voter names the file and exits, at every start. The other voters could make up for it.

Taking such a file for a damaged one was tried, and it lost data: an error that passed after a few seconds made an only voter delete everything
(see [that bug](bugs/passing-read-error-empties-only-voter.md)). One start can't tell a bad sector from an error that will pass, and replacing
the file then destroys a vote or the proof of a commit that was intact. Staying down loses nothing, and the operator can give the voter an empty folder.
