# The step for epochs can leave out the best folder

## Who found it

The tester of the fixes to `recover` and `restore`, a model.

## How it showed

One replica's disk took only small writes from revision 10 on, and another saved all 310 commits and was stopped. The cluster grew, and its voters were lost. The steps chose revision 10. Those of release 0.6.0 choose 310.

## Cause

A printed commit carries the epoch that its node last heard of, and not its own. So revision 10 passed for a commit from after the growth, which the better folder could not show that it holds.

## Fix

The steps are gone. `recover` compares all folders itself, and refuses unless one is proved to hold the others, so there is no step to skip either.
A replica now notes the digest that it reached, which lets the best folder be chosen here. If 0.7.0 wrote the folders, nothing links them,
and the command refuses and names both. See [the design](../recovery.md).

## Test

`ChoiceTest`, and `RecoveryTest.aReplicaWhoseDiskFailedIsComparedByTheHeadThatItReached`.

## Cost

`--holding` is gone. Some sets of folders that the manual ranked are now refused until the operator picks one.
