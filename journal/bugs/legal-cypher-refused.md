# Some legal Cypher was refused, or refused with the wrong code

## Who found it

The tester of queries, a model.

## How it showed

- `min(length(p))` over `*1..11` got `too_expensive`, and without a bound it was refused under `OPTIONAL MATCH`.
- `MERGE p = ... ON CREATE SET x.n = length(p)` said that `p` was not defined, and `DELETE n DELETE r` said that `n` still had edges.
- `CASE x WHEN > 3`, `:%`, `(n IS A)`, `ANY (a)-->+(b)` and a free-standing `ORDER BY` got `bad_query` and not `unsupported`.

## Cause

Only chains that had to be searched were checked for their least length, and only within one block. A path was named after its `MERGE`'s actions had been checked. Each `DELETE` checked for edges at once. The parser's errors didn't know those forms.

## Fix

Long bounded chains get the same search, and an `OPTIONAL MATCH` is told which of its paths are only measured. A `MERGE`'s actions see its path. If another `DELETE` follows, a vertex's edges go with it,
and the statement fails unless a later `DELETE` names each of them or detaches one of its ends. The five forms get `unsupported`, with a way to write them.

## Test

`SearchTest.theLeastLength...` (two tests), `QueriesTest.theActionsOfAMergeSeeItsPath` and `aVertexMayBeDeletedBeforeItsEdges`, and five rows of `RefusalTest`.

## Cost

The writes need feature level 5. There, a subquery in `ON CREATE` or `ON MATCH` can no longer use the path's name for a variable of its own. Speed was not measured.
