# The follower removed a client's own edges

## Who found it

The tester of the connectors, a model.

## How it showed

A client linked a bike to a second station, with the type of the foreign key's edge. An update of the bike's battery removed that edge. A change of the foreign key also removed the client's parallel edges.

## Cause

PostgreSQL doesn't send a foreign key's old value. So the follower removed every edge of the type that led elsewhere, by a pattern that matched any key.

## Fix

Every read of edges passes over those with a key, which also mends the audit's counts and the values read back for a join table. Among the rest, the row's stored columns name the old end. If the mapping stores none of them and several edges are left, the follower stops.

Leaving only keyed edges alone was not enough, since `CREATE` gives an edge no key.

One case stays. A client's only keyless edge on a `NULL` foreign key whose columns are not stored is still removed. There the graph and the stream are exactly what they would be had PostgreSQL held that reference. A mark on every copied edge could tell them apart, but would change what queries return from every copy.
So could a count of the follower's edges in its bookmark, compared with the graph before each removal. That read took 4.5, 3.0 and 2.6 s for a million edges on a busy machine. Every batch that changes such a key would pay it, so it was not built.

## Test

`FollowEdgesTest`: `anUpdateRemovesOnlyTheEdgeThatItsForeignKeyGave`, `theOldEdgeIsFoundForEveryTypeOfKey`, `aJoinRowTakesNoValueFromTheUsersParallelEdge` and `anEdgeThatNothingTellsFromItsOwnStopsIt`.

## Cost

A batch that changes a foreign key makes one more read for each 2,000 such rows. It was not measured.
