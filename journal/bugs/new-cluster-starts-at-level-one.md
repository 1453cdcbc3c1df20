# A new cluster started at feature level 1

## Who found it
A later tester of the operator's tools, a model.

## How it showed
One of three new voters died between the founding and the first election. The other two became ready at level 1, and refused Cypher and `define`.

## Cause
The leader counts a silent voter as able to follow only the level in the log, which is 1 in an empty log.

## Fix
While the graph is empty and at level 1, the leader counts a silent voter by what that voter said while the leader was being admitted. A leader that
was itself restarted and admitted without hearing that voter waited for it, [until a later fix](new-cluster-stored-an-unchecked-policy.md).

## Test
`StampRulesTest.aNewClusterIsAtTheNewestLevelThoughAVoterStopsBeforeTheFirstElection`.

## Cost
None.
