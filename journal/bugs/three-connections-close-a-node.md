# The late groups of three connections closed a node to other clients

## Who found it
The tester of overload, a model. It is what [an earlier fix](searches-shut-out-new-groups.md) left.

## How it showed
Three connections had 60 late searches each. Another client's groups on one vertex got `overloaded`.

## Cause
`Room` counted up to 50 groups of each client, and its limit then held for everyone. It also ended the newest groups, whoever had them.

## Fix
`Room` notes which clients are late. If they are fewer than ten, it refuses and ends only their groups, and takes up to 100 more from others. A newcomer whose groups turn out late counts among those clients, so a node that is late for everyone soon closes.

We rejected a lower weight for each client. A node that three back ends really overload would then end no group.

## Test
`SharesTest.theSlowGroupsOfAFewClientsLeaveSomeRoomForOthers` and `aBusyNodeEndsTheLateGroupsOfAFewClientsAndNotTheNewerOnesOfOthers` failed before. `theSlowGroupsOfManySubjectsStillCloseTheNode` and `RoomTest` guard the other side.
`testing/known-issues/tenants/many-connections-close-a-node.js` shows what is left.

## Cost
An overloaded node may hold 100 groups more. Ten late connections still close a node, since it can't tell one program's connections from several people's. So do a few, once others have used those 100 places.
