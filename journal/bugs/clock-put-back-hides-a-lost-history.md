# A clock that was put back with its voter hid a lost history

## Who found it

The fixer of recovery, a model, by reading its own fix.

## How it showed

An only voter and its clock were put back to a snapshot. A replica that was far behind then copied the graph over the last copy of 50 acknowledged commits.

## Cause

A replica destroyed its files unless a node could prove that they differed. [The proof by time](far-behind-replica-overwrites-its-history.md) fails if the voter has committed
again at the time of the replica's last commit. A voter of 0.5.0, or one that came later, has no record of the pause at all.

## Fix

A copy no longer destroys anything. Just before it takes their place, the old files get hard links in `before-copy-N`, a data folder that `recover` reads.
The replica does that alone, so it depends on no clock and on nothing that the source knows. Blocks that still waited to be written used to be dropped at that point, and are now written first.

A fixed number of such folders would let a few ordinary absences push out the one that matters. So they go only for space, oldest first: when the node lacks
room for a checkpoint or a copy, or when those before the newest take more than a quarter of what is free. One that has been opened is never deleted.

The comparison by time stays. What it proves to differ is logged as an error and goes to `set-aside-1`, which nothing deletes.

These were weighed and not built:

- A mark for each start or term of a voter. A machine that resumes from a snapshot of its memory forks in the middle of a term, and would be vouched for.
- A digest for every block. It grows by up to 1.4 GB a day, and old voters and new ones would still have none, so the files would have to be kept anyway.

## Test

`DifferingNodeTest.aReplicaKeepsItsFilesThoughNothingShowsThatTheVoterHasLostItsCommits` failed without the fix. `ReplacedFilesTest` covers the use of the disk.
The script that showed the bug looked in `set-aside-1`. Pointed at `before-copy-1`, it recovers all 60 commits.

## Cost

A replica that was merely far behind keeps its old files too. No format or message has changed.

The replica can't tell which folder matters, so it warns of none, and on a disk that runs short it deletes that one like any other. The alternative was to stop
replicas that have lost nothing. It goes by the free space that the file system reports, which a quota for a user doesn't lower.
