# A cluster that had just grown forgot its epoch

## Who found it
A tester of the fixes to replication, a model.

## How it showed
A cluster at epoch 3 grew from one voter to three, and the old voter died at once. The newcomers began again at 2, and a replica refused them for
good.

## Cause
No log holds the epoch. A newcomer heard it only through the feed, after it had got its vote, and a leader with no epoch takes the cluster for a new
one.

## Fix
Before it logs anything, the leader has the newcomer store the cluster's id and its epoch (`ChangeChecks`, with the new message `Welcome`). Before any
change, a leader also stores an epoch that suits the present number of voters. So each voter holds the epoch, or the odd one before it, which it
raises before it removes anybody.

The newcomer is not given the even epoch that the growth will lead to. If the addition then failed, its status would show the only voter to be
outgrown, and that voter would set the only copy aside. Storing the epoch when a voter is admitted was not enough either, since a newcomer can be
admitted long before it is added. Putting the epoch in the log would need a feature level, and would not help a voter that has stored entries without
applying them.

A leader of 0.4.0 still adds voters in the old way.

## Test
`VoterChangeTest.aNewcomerGetsNoEntryUntilItHasStoredTheEpoch`, `aNewcomerStoresTheEpochThoughItHasNotBeenAdmitted` and
`aLeaderThatWasLastToldAnOddEpochStoresTheNextBeforeItRemovesAVoter`.

## Cost
An addition takes one more round trip, and the newcomer writes three small files. There is one new message between voters, which only a newcomer of
this release is sent. Speed was not measured.
