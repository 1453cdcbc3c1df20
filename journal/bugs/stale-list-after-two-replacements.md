# A stale list kept the cluster down after two replacements

## Who found it
A tester of the fixes to replication, a model.

## How it showed
Two of three voters had been replaced, and all restarted with the first `--voters`. The new ones took their votes back, and then waited for the two
that had been removed.

## Cause
A node that took its vote on another's word started again with its own list and the one that it had heard joined into one. The restart rules took five
names for a cluster of five, two of whose voters could be on old disks, and so asked for all five.

## Fix
The node keeps both lists, and `RestartRules` judges each by itself. It therefore waits for everyone whom a voter with either list would wait for.

Dropping the operator's list was rejected, since the other may come from an old disk.

## Test
`FormerVoterTest.afterAFullStopAVoterWithAListThatLacksItGetsItsVoteBack`, and the cases with two lists in `RestartRulesTest`.

## Cost
None is known. No format changed.
