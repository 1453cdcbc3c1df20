# `recover` refused folders of a cluster that had never had one voter

## Who found it

The tester of growth and recovery, a model, by reading where the kept folders and the new `recover` meet. No release had the bug.

## How it showed

`recover` exited with 3, and said that folders can't be compared, in two plain cases. One was any cluster that had once been recovered from a replica's folder.
The other was a removed voter that had run as a replica. Nothing was lost, but an operator who must always add `--choose` will add it to a real fork too.

With one folder that had a kept one inside it, the command also left out its warning that no other node had been compared.

## Cause

- A recovery left the replica's voucher behind. The first start as a voter took that file for a replica's history, and kept the new cluster's first checkpoint in
  `before-voting-1`, with no epoch and for good.
- A former voter's log was kept with no epoch. Its live folder's epoch did not count either, since a promotion might have raised it.
- The warning counted histories, where it meant nodes.

## Fix

Founding a cluster deletes the voucher. A former voter's log is kept with the epoch, which counts only if that log names several voters. A live folder's
epoch counts if its voucher is good. The warning also looks at how many folders and summaries were given.

## Test

`RecoveryTest.aRecoveredReplicaHasNothingToKeepWhenItStartsAsAVoter`, `RecoveryTest.aFormerVotersEpochCountsOnceALeaderHasVouchedForItsBlocks`,
`KeptFilesTest.aFormerVoterKeepsItsLogWithTheCheckpointThatItGoesOnFrom`, `CommandsTest`, and `testing/old-disks/recover/plain-histories.js`.

## Cost

None.
