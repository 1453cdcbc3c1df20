# A bad sector in a voter's small file stopped every start

## Who found it

A tester of storage, a model.

## How it showed

With reads of `raft/vote`, `raft/end` or `raft/witness` failing, a voter named the file and exited at every start, though both others were well.

## Cause

One start can't tell a bad sector from an error that will pass. Taking the file for a damaged one [had lost data](passing-read-error-empties-only-voter.md), so the voter stayed down.

## Fix

The voter asks the others first. If a majority of the voters is whole without it, it renames the file and starts as if that had been deleted. The restart rules
then keep it from voting twice, as they do for an empty disk. It answers nobody before this step, so an error on all disks at once renames nothing, and an only voter exits as before.
A question for a status spends the stop token, so another question first finds out whether enough voters are up.

The epoch has two files, and one that can't be read is now written again from the other. `identity` [stays open](../open-recovery-bugs.md).

## Test

`UnreadableFilesTest.theOthersMakeUpForEachSmallFile` and `BadSectorTest.oneFileOfTheEpochDoesWithoutTheOtherButNotWithoutBoth` failed without the fix.
The other tests of `UnreadableFilesTest` hold what must not change.

## Cost

A voter that the others can't help tries for about 5 s before it exits. One whose `raft/applied` was renamed has lost its proof for `set-aside`, as if that were damaged.
