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
A question for a status spends the stop token, so it asks one of its own, which older releases don't answer.

A tester of the fix, a model, showed two ways in which its first form stopped a cluster. It had asked for a status once enough voters were up, which spent the token
beside a voter whose disk hung. And it renamed the vote beside a voter that was whole but waiting, and then could not rejoin. It now also needs a leader, or an answer from every voter.
With an outdated `--voters` list it asks too few, and still exits.

The epoch has two files, and one that can't be read is now written again from the other. `identity` [stays open](bad-sector-in-identity-stops-every-start.md).

## Test

`UnreadableFilesTest.theOthersMakeUpForEachSmallFile` and `BadSectorTest.oneFileOfTheEpochDoesWithoutTheOtherButNotWithoutBoth` failed without the fix.
So did `evenIfAWholeMajorityIsUpAndHasNoLeader` with the first form. The hung disk was shown only by the tester's script.
The other tests of `UnreadableFilesTest` hold what must not change.

## Cost

A voter that the others can't help tries for about 5 s before it exits. One whose `raft/applied` was renamed has lost its proof for `set-aside`, as if that were damaged.
