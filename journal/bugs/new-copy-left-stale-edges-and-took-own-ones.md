# A new copy left stale edges, and took the user's data at edges

## Who found it
A tester of the changes to undo, import, `update` and the follower, a model. No release had the first two parts.

## How it showed
- After tables had been rotated, so that `stations` became `stations_old`, a bike that had moved was at both its stations for good.
- A column that replaced a property of the user's kept the user's value where it was NULL.
- With no refusal, the user's properties on copied edges went when a join table got such a column or another name. So did an edge of theirs that had one of the follower's types.

## Cause
The [footprint](../mending-a-copy.md) looked up the old target of a foreign key by the name that this table has now. `Leftovers` removed only the properties of earlier copies. `OwnData` looked at the properties of vertices alone, and at the type of an edge without its ends.

## Fix
The stored facts name each table's row in the publication, which a rename leaves alone, so that gives the old name. The properties of the new copy are removed too where a row lacks them. `OwnData` lists the properties of each kind of edge that goes or gains a column.

## Test
`FollowRecopyTest`: `edgesToATableWhoseNameAnotherHasTakenGo` and `theUsersDataAtEdgesGoesOnlyOnRequest`.

## Cost
One scan of each such kind of edge before the copy begins.
