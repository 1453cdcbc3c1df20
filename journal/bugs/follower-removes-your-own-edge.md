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

One case stayed at first: a client's only keyless edge on a `NULL` foreign key whose columns are not stored. There the graph and the stream are exactly what they would be had PostgreSQL held that reference, so the follower has to store something. It now gives such a row the property `_null_COLUMN`, and stops before it would remove an edge there. It doesn't just go on, since a follower of an earlier release may have set the key and left the mark.

| Other ways | Why not |
| --- | --- |
| A property or a key on each copied edge | It changes every edge, and an earlier copy's edges would all pass for a client's |
| A count of the follower's edges in its bookmark | The read took 4.5, 3.0 and 2.6 s for a million edges, and a surplus doesn't say which edge is the client's |
| A vertex of its own for each such row | It can double a copy's changes and vertices |

A row of an earlier release's copy had no mark until its next update, which could still remove such an edge. So when release 0.10.0 adopts a bookmark, it reads those tables in an audit's snapshot, and writes the missing marks before it applies anything. In a full graph it stops and asks for room.

The snapshot doesn't show what a key was before the backlog changed its row. If it went from null to a value, the stream and the graph are those of a key that moved. So the follower stops, before it applies anything,
if that backlog would remove a keyless edge of such a key, and goes on once the user has said that none is their own.

No bookmark records the release that made its copy, so that would also stop every busy follower of 0.9.3 with such a mapping. Two proofs spare most of them. Both use the copy's publication, which is older than the copy:

- The column has been `NOT NULL` since before the publication, by the `xmin` of its row in the catalog.
- A null row whose `xmin` is older than the publication's has its mark. No update has written that mark, so the copy has. An interrupted takeover may have written it too, so the job notes the first marks that it adds.

Finding any mark is no proof, though the first version of this fix took it for one: a follower of 0.9.2 marks each row that it writes to an older copy.
The second proof assumes that no release before 0.9.2 has followed a later one's copy, and both that the publication is less than 2^32 transactions old.

## Test

`FollowEdgesTest`: `anUpdateRemovesOnlyTheEdgeThatItsForeignKeyGave`, `theOldEdgeIsFoundForEveryTypeOfKey`, `aJoinRowTakesNoValueFromTheUsersParallelEdge`, `anEdgeThatNothingTellsFromItsOwnStopsIt` and `theUsersOnlyEdgeIsNotTakenForThatOfAKeyThatIsNull`.
`aCopyWithoutNullMarksKeepsTheUsersOnlyEdge`, `theFirstBacklogOfACopyWithoutNullMarksRemovesNoEdgeOfTheUser` and the four tests after it cover the upgrade.

## Cost

A batch that changes a foreign key makes one more read for each 2,000 such rows. It was not measured. With a mapping that stores a foreign key only as an edge, queries see the mark among a row's properties. The default mapping has no such key.
