# An upgraded voter advised emptying the only copy

## Who found it
A tester of the fixes to replication, a model.

## How it showed
During an upgrade, a cluster was shrunk to a voter of 0.3.0. An upgraded voter that had been removed while it was down said to stop that voter
and empty it, and could not be added again.

## Cause
The status of 0.3.0 has no epoch. That was read as 0, which is older than any.

## Fix
A leader of 0.3.0 does tell its epoch to a follower, so the voter asks it through the feed (`LonePeers`, `EpochProbe`). The answer counts only
for the process whose status led to the question. Until there is one, the voter waits as before, and says to keep every folder.
Believing a voter with no epoch was rejected, since an old snapshot is likely to hold an old release too.

## Test
`LoneVoterTest.aClusterThatHasShrunkToOneVoterIsBelieved` and `ifItGivesNoEpochItIsNeitherBelievedNorCondemned`, and
`DivergenceTest.askingALeaderForItsEpochDoesNotRaiseIt`.

## Cost
A waiting voter opens one link a second to an only voter of an earlier release. An only voter of 0.2.0 has no epoch, and must be upgraded first.
