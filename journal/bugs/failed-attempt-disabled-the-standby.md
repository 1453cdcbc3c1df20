# One failed attempt put a standby out of service

## Who found it
The testers of changes of voters and of other people's bug reports, both models.

## How it showed
The leader or the standby was restarted during the copy. The standby went back to being a replica, and was never ready again, so it made no further offer.

## Cause
Its folder had a voter's files and no address, which looked like a missing voter's folder at a mistyped address.

## Fix
A folder with no address that has never caught up is nobody's, which also frees the standbys that are stuck already. A newcomer stores its address before it is added.
The leader takes the chosen standby again if that has restarted, and neither a lost election nor the voter's return costs ten minutes.

## Test
`FormerVoterTest.aNewcomerThatWasNeverAddedIsReadyAsAReplicaThoughAVoterIsDown`, and the fault suite's `replace-by-standby`.

## Cost
Each failed attempt may leave kept folders with a whole graph on the standby.
