# A bulk update mixed up variables, and deleted other data

## Who found it
A tester, a model, whose part was constraints and bulk updates.

## How it showed
`CALL (c) { WITH c.cutoff AS cutoff MATCH (c)-[:PLACED]->(o:Order) ... DETACH DELETE o } IN TRANSACTIONS` deleted 50 orders of all customers, where its subquery finds 5.
`MATCH (d:Depot) WHERE NOT EXISTS { (d)<-[:AT]-(n:Truck) } MATCH (d)<-[:AT]-(n:Load) DETACH DELETE n` deleted 100 loads instead of 10.

## Cause
The command pasted texts together without regard to scope. It turned the imports into a `WITH`, which the body's own `WITH` then dropped.
It also bound the leading variable's name before the whole statement, where an earlier subquery took it for its own.

## Fix
Each `WITH` of the body now passes the imports on. The leading vertex is bound to a name that the text doesn't contain, and gets its own name just before the clause that brings it in.
The command's other variables and its parameters have such names too. `ClauseEdits` takes each place from the parse tree, and the check of overlaps reads the edited statement.

## Test
`RandomUpdatesTest` draws both forms. `BulkUpdateTest.itsOwnNamesDoNotMeetThoseOfTheStatement` covers the other names.
