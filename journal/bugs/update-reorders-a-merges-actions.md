# `abreast update` reordered a `MERGE`'s two actions

## Who found it
The tester of the connectors and tools, a model.

## How it showed
With `MERGE (d)-[:SERVES]->(c) ON CREATE SET c.flag = true ON MATCH SET c.flag = false`, 6 of 40 customers got the other flag than by one commit.

## Cause
Both actions counted as one routine that every row does alike, though a row runs only one of them.

## Fix
They are two routines, unless their subject is what the `MERGE` creates, where `ON CREATE` always comes first.

## Test
`BulkStatementTest.theTwoActionsOfAMergeOnAnotherVertexNeedTheRowsInOrder`.

## Cost
Such a statement is refused if batches would change the order of its rows.
