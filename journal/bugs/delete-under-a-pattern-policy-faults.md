# A delete faulted under a policy that follows edges

A console that deleted a depot with a route to another depot got `internal`, if the depots' policy had a pattern. No release had this.

A statement plans all its patterns in advance, but left out those that test a deleted vertex's neighbours. The policies of other labels happened to be planned already, for the `MATCH`.
The test is the view module's `PoliciesTest.aDeleteTestsItsNeighboursByAPolicyThatFollowsEdges`.
