# A keyword beside a map was taken for a variable

## Who found it
The testers of the rewrites and of the checker, both models.

## How it showed
`WHERE (NOT {kind: n.kind} IN $hidden OR n.pinned)` got "`NOT` is not defined". So did a lower-case `when` after a map key of that name.

## Cause
`Keywords` took `(NOT {` and `, when:` for patterns that declare a variable.

## Fix
A map's key declares nothing. Nor does a keyword before a map, unless the map ends as a pattern's properties do. Old logs keep the old reading. For that, their guards are now split into tokens by their own edition, as their statements were.

## Test
`ReservedWordTest`, where five cases failed before.

## Cost
None known.
