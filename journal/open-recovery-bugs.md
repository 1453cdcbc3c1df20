# Two bugs of recovery that stay open

Each has a script in `testing/known-issues/recovery`.

## bad-sector-in-small-file-stops-every-start

If the disk can't read `raft/vote`, `raft/end` or `raft/witness`, the voter names the file and exits, at every start. The other voters could make up for it.

Taking such a file for a damaged one was tried, and it lost data: an error that passed after a few seconds made an only voter delete everything
(see [that bug](bugs/passing-read-error-empties-only-voter.md)). One start can't tell a bad sector from an error that will pass, and replacing
the file then destroys a vote or the proof of a commit that was intact. Staying down loses nothing, and the operator can give the voter an empty folder.

## far-behind-replica-overwrites-its-history

A replica's history can be compared only by a node that still has the block at the replica's revision. A replica that is further behind takes a copy
over its files. If the only voter was put back to a snapshot, those files may have been the last copy of acknowledged commits.

No fix was tried. A comparison needs voters to keep digests for longer than blocks, which changes what they store and send. Setting the files
aside before every copy would double the disk that a replica needs after any long absence, and would push out a folder that was set aside for a real difference.
