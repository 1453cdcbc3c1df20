# A voter that started with its old options threw its log away

## Who found it
The tester of changes of voters, a model.

## How it showed
A promoted standby was restarted with a `--voters` that lacked it. It copied the graph as a replica, and came back as an empty voter. One old disk then lost acknowledged commits, and revision 111 followed 113.

## Cause
The node acted as a replica until the feed told it otherwise, and the feed told it only after the copy. A replica's own checkpoint moved the log away too.

## Fix
A node on a voter's folder loads, follows and copies nothing until `RoleCheck` has found its role.
A former voter's mark used to be cleared only once the node served, though it could acknowledge entries earlier. It is now cleared before the leader adds the node.

## Test
`FormerVoterTest.aVoterStartedWithAListThatLacksItGetsItsVoteBack` and `VoterChangeTest.aFormerVotersFolderIsAVotersAgainBeforeItIsAdded`.

## Cost
A removed voter's first start as a replica waits for a leader before it loads its graph.
