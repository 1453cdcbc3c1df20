# A bulk update skipped vertices, or came to edges twice

## Who found it
A tester, a model, by reading the code before its release.

## How it showed
`MATCH (o:Order)-[:HAS]->(i:Item) DETACH DELETE i, o` left 200 of 300 items, and said that it had run for all 300.
`MATCH (a:P)-[r:F]->(b:P) CALL (a, r, b) { CREATE (b)-[:F]->(a) DELETE r } IN TRANSACTIONS` turned 77 of 200 edges round twice.

## Cause
Each batch runs the match again, and so saw what earlier batches had done to the rest of its pattern.

## Fix
`BatchOverlap` compares what the writes change with what the match reads, and the statement is refused if they may meet for two leading vertices.
It goes by the text, so it also refuses some statements that the data would make harmless. Matching everything first would take them all,
but the rows would have to be stored for a run to go on after an interruption.

## Test
`BulkStatementTest.writesThatAnotherBatchWouldMatchAreRefused`.
