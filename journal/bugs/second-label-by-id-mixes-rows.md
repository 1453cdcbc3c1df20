# Rows of two vertices with one second label and id were mixed

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

`MATCH (v:Cooled {id: 1}) UNWIND v.stops AS s RETURN s` interleaved the stops of Truck 1 and Van 1.

## Cause

The checker took a label and an id to name one vertex, which holds only for first labels, and left the vertex out of the rows' order.

## Fix

The vertex is always part of the order. `RowSequence.named` keeps the other use of the shortcut: groups still come in the order of a list that was unwound from such a vertex.

## Test

`AnswersTest`. `EditionsTest` has the answer at level 2 and at level 3.

## Cost

Commits follow the fix from feature level 3. Speed was not measured. Such queries have one more sort key. Rows that tie in an `ORDER BY` before such a `MATCH` now go by the columns of that `WITH`, as before any other `MATCH`.
