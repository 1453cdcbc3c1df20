# An update counted its bookmark in a nested `CALL`

## Who found it
A tester, a model, whose part was the recent fixes to the core. Release 0.9.0 has the bug.

## How it showed
`MATCH (t:Truck) WITH t MATCH (t) WHERE COUNT { CALL () { MATCH (t) RETURN t AS x } RETURN x } = 200 SET t.n = 200` set none of 200 trucks.

## Cause
A bound variable gets no test for the bookmark. That went by name, though the `t` in the `CALL` is another variable.

## Fix
Inside a `CALL`, a variable counts as bound only if the parentheses after `CALL` import it.

## Test
`BulkStatementTest.aNestedCallHidesBookmarksUnlessItImportsTheVertex`.

## Cost
A variable that is imported by `CALL { WITH t ... }` gets the test too, which is an error if the statement has deleted its vertex.
