# A removed voter made its successor set the only copy aside

## Who found it
A tester of the fixes to replication, a model.

## How it showed
The only voter was moved quickly, and the old one crashed during its removal. The new one acknowledged 20 commits alone. When the old one
came back, the new one set its data aside, and the cluster stayed down.

## Cause
The new voter [began again at epoch 1](moved-voter-forgets-the-epoch.md). The old one had epoch 2 and a log that named both, which is
what a cluster that has outgrown an only voter looks like.

## Fix
The same as for that bug. The successor stores the even epoch before it logs the removal, so its epoch alone is the higher one.

## Test
`VoterChangeTest.aLeaderStoresAVotersEpochBeforeItRemovesThatVoter`.

## Cost
Nothing beyond that fix.
