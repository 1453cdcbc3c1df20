# A voter that started as a replica never heard that it was awaited

## Who found it
The tester of changes of voters, a model.

## How it showed
A promoted standby with its old options crashed within seconds of another voter. All three processes ran again, and nothing committed.

## Cause
A replica acted on a voter's word only while it had no parent and wanted no copy.

## Fix
`RoleCheck` asks before the node is a replica, and the feed no longer decides it. If every voter is a promoted standby, none would answer, so such a node also believes its own log.

## Test
`FormerVoterTest.votersWhoseListsAllLackThemGetTheirVotesBackFromTheirOwnLogs`, `aVoterThatWasToldToBeAReplicaDoesNotVoteOnItsOwnWord` and `aVoterStartedWithAListThatLacksItGetsItsVoteBack`.

## Cost
One more small file, `raft/listed`.
