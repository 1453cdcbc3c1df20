# An empty replica that listed only the leader never joined

## Who found it
A tester of the core, a model.

## How it showed
It waited for a node to copy the graph from, while all three voters were up.

## Cause
A leader leaves copies to its followers, but named only replicas in its refusal.

## Fix
The refusal names the followers too.

## Test
`LivenessTest.anEmptyReplicaThatKnowsOnlyTheLeaderCopiesFromAFollower`.

## Cost
None.
