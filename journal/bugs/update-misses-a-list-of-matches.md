# An update took a `FOREACH` list to be computed row by row

## Who found it
A tester, a model, whose part was the recent fixes to the operator's tools.

## How it showed
`MATCH (t:Truck) FOREACH (route IN [(t)-[:BEHIND]->(u:Truck) | u.route] | SET t.route = route)` gave the first truck of each later batch a wrong route, and exited with 0.
In a `CALL { } IN TRANSACTIONS`, such a list sold nine parts from a stock of five.

## Cause
A statement computes a list that comes from a pattern for all rows before the loop writes. The update's check was written before that rule, and put the list in the same phase as the loop's body.

## Fix
The engine and the check share one test, `Write.ForEach.listsMatches`. Such a list has a phase of its own, so both updates are refused.

## Test
`BulkStatementTest.aListOfMatchesIsReadBeforeItsLoopWrites`. `RandomUpdatesTest` now draws lists that read what their loops write.

## Cost
An update is refused if a loop may change the list of another leading vertex, as when it deletes items that two orders share.
