# The manual chose an outgrown lone voter's folder over the grown cluster's

## Who found it

The tester of the operator's tools, a model.

## How it showed

A cluster grew from one voter to three, and acknowledged 20 commits. The first voter was put back to when it was alone, and took 30 commits.
Its folder then had the highest term and the highest confirmed commit, so the steps of a recovery chose it, and all 20 were lost. Its
recovered copy also passed `--holding` for a commit that it lacked.

## Cause

A recovery ignored the epoch, which alone shows that a lone voter has been outgrown. `--holding` took any commit of the same cluster from
before the first digest as held.

## Fix

`recover` prints the folder's epoch and its last commit, and a printed commit ends in the epoch. A folder whose epoch is odd and lower
than the commit's passes `--holding` only if it has that commit's digest. The manual has a new step, in which such a folder must hold the last commit
of each folder with a higher epoch, or is left out. It is the last commit and not the confirmed one, since a voter may not have heard that
the first commits after the growth were acknowledged.

Two other ways were rejected. Ordering folders by epoch would prefer a node that has heard of an epoch but is far behind. Deriving the epoch from
the voters that a log names would let a newcomer that was never added outgrow the true lone voter.

Some limits remain. The command sees one folder, so an operator who skips the new step can still choose the outgrown one. A folder without an
epoch, such as `set-aside-1`, is compared as before. The grown cluster's folder still passes `--holding` for a commit of the outgrown voter
from before its own checkpoint, which can't be told from a commit that was made before the growth.

## Test

`RecoveryTest.anOutgrownHistoryIsNotTakenToHoldACommitThatItCannotCompare`, `anEarlierEpochIsTakenIfItHoldsAllThatALaterOneDoes` and
`anyOtherHistoryHoldsTheEarlierCommitsOfItsCluster`. The tester's script applies the old steps, so it was run with the new step added.

## Cost

No stored format changes, since a recovered folder keeps its epoch. Earlier releases don't read a commit that ends in an epoch. The operator
has one more step if the epochs differ. If a folder of a later epoch ends before the checkpoint of a lone voter's folder, as a damaged one may, the
lone voter's is refused even if it holds more, because nothing can show that it does. The manual says to keep a copy of it.
