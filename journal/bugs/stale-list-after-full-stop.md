# A stale list of voters kept the cluster down after a full stop

## Who found it
The tester of replication and storage, a model.

## How it showed
A voter had been replaced, and all three restarted with the old `--voters`. The new one ran as a replica, and the other two waited for it for good.

## Cause
A replica learnt that it is a voter only from a leader, and there could be none without it.

## Fix
A voter that has no leader tells a replica that its logs count it among the voters. The replica starts again as a voter, and is then admitted by the
usual restart rules.

That word may come from an old disk, so there are two safeguards. A replica believes it only if its own folder is a voter's, and no leader has done
without it since (`FormerVoterMark`). Otherwise two old disks and a removed voter could make a majority that they cannot make today. Such a replica
only says in `waiting_for` how to correct its list. And a node that took a vote against its own list goes back to being a replica if the logs turn out
to lack it.

## Test
`FormerVoterTest.afterAFullStopAVoterWithAListThatLacksItGetsItsVoteBack` and `aVoterOnAnOldDiskCannotGiveARemovedVoterItsVoteBack`.

## Cost
A list at the end of one message, and a small file, `raft/former-voter`, in the folder of a voter that has become a replica.
