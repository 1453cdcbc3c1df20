# An id in a vertex's place matched nothing

## Who found it
The tester of the checker, a model, as a lead.

## How it showed
`UNWIND $trucks AS t MATCH (t)<-[:ON]-(s:Shift)` gave no row and no error, so a `none` guard of that form always held.

## Cause
A bound variable that holds no vertex matches nothing, and the checker knew no type for what comes from a parameter or a property.

## Fix
Neither can ever hold a vertex or an edge, so the checker follows such values and refuses them in a pattern.
A test at run time would also catch a list that mixes vertices with other values. But it would put a condition that can fail before every `UNWIND collect(n) ... MATCH`, and into permissions over `nodes(p)`. There such a value still matches nothing.

## Test
`DataInPatternTest`, where seven cases failed before.

## Cost
A stored query of that form, which never gave a row, now gets `bad_query`.
