# Moving the only voter set the epoch back

## Who found it
A tester of the fixes to replication, a model.

## How it showed
A script added a second voter, removed the first at once, and killed it when the removal was confirmed. The epoch fell to 1, so a replica
that knew the real one refused the only voter for good.

## Cause
Since [an earlier fix](old-lone-voter-outvotes-busy-follower.md), the feed tells a newcomer the epoch only once it votes. It could be handed
the lead before that, and then took its lack of an epoch for a new cluster.

## Fix
Before a leader removes a voter that is up, it asks for that voter's status and stores its epoch (now in `ChangeChecks`). An odd one is
raised to the next even one, which the leaving voter may have announced without having stored it yet. Nothing is taken from a voter whose log
no longer names the leader, since a deposed leader would then seem to have outgrown it.

Serving a newcomer while it is being added, as 0.3.0 does, was considered. That only makes the race shorter.

Still open, by reading: the removal goes on without the epoch if the leaving voter gives no status within a second. A voter of 0.3.0 neither
asks for the epoch in this way nor gives it, so a newcomer of that release must be ready before the old voter is removed.

## Test
`VoterChangeTest.aLeaderStoresAVotersEpochBeforeItRemovesThatVoter` and `aLeaderTakesNoEpochFromAVoterThatHasGoneOnAlone`.

## Cost
A removal takes one more round trip, and may write the epoch's two files. Speed was not measured. No format changed.
