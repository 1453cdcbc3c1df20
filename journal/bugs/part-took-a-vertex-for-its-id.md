# A group took a vertex for its id

## Who found it
The tester of policies on reads, a model, by reading the code of 0.11.1.

## How it showed
Under `this.team IN [(:User {id: $auth.sub})-[:MEMBER_OF]->(t:Team) | t]`, with `t` for `t.id`, nothing is visible. A group still counted and ranked the 600 rows of the user's teams.

## Cause
Views share a part for each element of such a list. `ValueCuts` took any list for one of plain values, and `PartKeys` turned any vertex into its id.

## Fix
The cut takes only a list of stored properties, or of a type that can hold no vertex. A part that goes by a value never takes an id in its place.

## Test
`NeighboursTest.queriesUnderPolicies`.

## Cost
A list whose elements have no known type, such as a `coalesce` of two properties, was no longer shared by element, until [the test followed them further](consoles-stopped-sharing-their-teams-totals.md).
