# `recover` took a checkpoint to hold commits that it lacked

## Who found it
The tester of the operator's tools, a model.

## How it showed
Three voters were put back to a snapshot while a replica with 20 later commits was down. They went on, and wrote a checkpoint. Given a voter's folder
and the replica's, `recover` printed "Compared", dropped the 20 commits, and exited with 0. It did the same after two old disks had led in a cluster that 0.7.0 grew to five.

## Cause
A checkpoint has one digest, so a folder that ends before it could not be compared. The command assumed that two folders with one cluster id and one even epoch are on one line.

## Fix
That assumption is gone. To prove the ordinary case, every node keeps the digests of its last million blocks or so in the folder `digests` (`Ancestry`).
Each file is one stretch of a history, and counts only if it leads to a digest that the folder is known to have. So no copy, rollback or earlier release can make a file untrue.
A folder that ends further back "can't be compared".

The voter's `pauses` would have caught both scripts, but not a wrong clock, and they never prove that one folder holds another. Nor does a sample of the digests.

One inference stays. A log may end in entries that no folder shows to have committed, where the cluster has confirmed others. A leader that was cut off
leaves such files. So does a follower that never heard of their commit, if a majority was then put back to before it got them. No file tells the two apart,
and only the first is within the guarantees. The command drops those entries as before, but now names the folder and says what it has inferred.

## Test
`ComparedFoldersTest`, `AncestryTest` and `ChoiceTest`. Three cases of the last expected the assumption. They now have the digests that prove them.

## Cost
Each node writes 16 bytes for a block, and keeps up to 16 MiB of them. A summary has version 2, and can take some 30 MB. Speed was not measured.
`--choose` is now needed for a folder that ends more than a million blocks back, or before the last checkpoint that the other node copied, or wrote under an earlier release.
In return, a cluster of one voter now gets the proof too.
