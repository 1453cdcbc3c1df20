# An update failed where it matched a vertex that it had deleted

## Who found it
A tester, a model, whose part was the recent fixes to the operator's tools. No release had the bug.

## How it showed
`MATCH (t:Truck)-[:HAS]->(s:Slot) DETACH DELETE t WITH t, s MATCH (t) SET s.n = 1` failed as an update, and succeeded as one commit.

## Cause
To hide its bookmark, the command adds `:!_Update` to patterns with no label. Testing a label of a deleted vertex is an error.

## Fix
A later `MATCH` gets no such test on a path with a bound variable, which can't hold a bookmark.

## Test
`BulkUpdateTest.itMatchesADeletedVertexAsOneCommitDoes`.

## Cost
None is known. A subquery in another kind of clause still gets the test.
