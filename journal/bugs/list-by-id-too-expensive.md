# Unwinding a list of a vertex that was found by id became too expensive

## Who found it

The tester of the first fixes to Cypher's meaning, a model.

## How it showed

`MATCH (d:Depot {id: 1}) WITH d.stops AS ids LIMIT 1 UNWIND ids AS i` failed with 5,000 elements. No release had this.

## Cause

The [fix for second labels](second-label-by-id-mixes-rows.md) put the vertex into the rows' identity. A projection without it took all its columns in its place, so each element carried the whole list as a sort key.

## Fix

Such a vertex stays in the identity though it is no column. A limit breaks its last ties by it, and a `CALL` passes it on.

## Test

`EditionsTest` for the cost, and `AnswersTest` for the order of two vertices' rows.

## Cost

Not measured.
