# Two writes handed a vertex to another tenant

## Who found it
The author of [the checks of writes](../default-deny.md), a model, before the release of 0.10.0.

## How it showed
A depot belonged to whoever had an edge to it. One write added another user's edge, and a second deleted the caller's. In one commit that was refused.

## Cause
The ends of deleted edges were not tested, so that a user could leave a group.

## Fix
In the graph, leaving a group is handing it to its other members, so only a policy can tell the two apart. If the edge's type has a condition, that decides, as before.
If it is `true`, nobody has said who may. Deleting such an edge, alone or with a vertex, is then refused if an end drops out of its condition and still has an edge that the condition follows. The message says what to add.

Refusing every such loss would also stop the last owner from letting go, which hands nothing over. Refusing the pair of writes in `define` would stop programs that never make the second call.

## Test
`WritePoliciesTest.aSharedVertexIsLeftToOthersOnlyByAnEdgeThatHasACondition`, and `RandomWritePoliciesTest`, whose oracle has the rule.

## Cost
A write that leaves a group needs a `writable` condition on the edge's type, unless the group is read-only. The refusal tells that the vertex has another edge, as a delete does.
Only an edge's own ends are tested, so rows that follow a vertex with no such condition of its own go where it goes.
