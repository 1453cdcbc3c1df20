# A voter that had been removed hid the loss of a majority

## Who found it

The tester of the operator's tools, a model, by reading. Its fixer showed it on real processes.

## How it showed

A stopped voter was removed from four. One of the other three was killed with a log that ended in the middle of that change. The other two
acknowledged 20 commits, and were then emptied. With all four started again, the cluster became ready without those commits, and said nothing.

## Cause

`RestartRules` counted the lost voters against all that the longest log names, which in the middle of a removal includes the one that leaves.
Two of four is no majority. But the change had ended, and two of three had been enough to commit.

## Fix

A voter's status now says who is leaving, and a majority of the others counts as a lost majority too. The voters stay down, and say why.

The status already had the smallest quorum of a change, but counting against that would be wrong. While a voter is being added, it would
take an empty newcomer and one lost voter of three for a majority.

## Test

`RestartRulesTest.aVoterThatIsLeavingDoesNotMakeUpForALostMajority` and `VoterChangeTest.aVoterSaysWhoIsLeaving`.

## Cost

An optional list at the end of a voter's status. A voter of 0.5.0 or earlier neither sends nor reads it, so the check needs upgraded voters.
If the removal had not ended, and a majority of those that stay are lost, the cluster now waits for `recover` though nothing was lost.
Speed was not measured.
