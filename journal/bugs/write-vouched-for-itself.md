# A write made its caller an admin

## Who found it
The tester of the policies, a model, before the release of 0.10.0.

## How it showed
Only the holder of a `Grant` for a team could write one. A console created its own, and the condition found that very vertex. A new user's edge to a stored team did the same.

## Cause
Vertices, and edges at new vertices, were [tested only in the graph that the commit leaves](edge-granted-its-own-right.md). The earlier graph would refuse a new team with its first admin.

## Fix
The graph doesn't tell a new team from a new user, but the condition does: its pattern starts at the thing that the right is about. Two more tests apply to a *circular* condition, which can find its own label or type, directly or through other conditions.

- A stored vertex must pass in the earlier graph with its new properties and each of its new labels, as an edge must.
- What is new must pass a *grounded* form. Its patterns come to new elements only from a new vertex that the tested element determines, and only until they reach a stored vertex.

So a new team may have any admin, and a new folder may lie in a new one. But nothing new gives a right over a stored team, or over one that is only named in a property.

| Option | Why not |
| --- | --- |
| Hide the tested element from its own pattern | Two new grants vouch for each other |
| Hide all that is new | It refuses a row with the edge to its team |
| Ground every condition | It refuses a new team with a job that names it in a property, though the team's edges pass on their own |
| Admit elements in rounds, until none is left | A team and its first edge each need the other, so it still needs the anchors, and its work is quadratic |

A condition that should let anyone found a team by value has to say so, with `OR NOT EXISTS {...}`. The grounded form then finds no stored grant, and holds.

## Test
`WritePoliciesTest.aCommitCannotGiveItselfTheRightThatItNeeds`. The oracle of `RandomWritePoliciesTest` doesn't compute the grounded form. It accepts such a refusal only if a written vertex fails without the commit's other changes, and is stored or has a stored neighbor with a second edge to something new.
