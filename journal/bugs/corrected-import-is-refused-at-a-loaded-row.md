# An import that started over was refused at a row that it had loaded

## Who found it
The tester of the connectors, a model.

## How it showed
A file gave truck 1 the unique plate A, then B, and passed A to truck 2. After a later row was corrected, the first one was refused.

## Cause
A `put` counts as safe to repeat, but under a unique constraint an overwritten one is not.

## Fix
`PassedValues` finds the last place in the input at which the unique values that it changes are as in the graph, and gives the rows before that place those values. Every row is still loaded.
At first it changed those rows in every import. A tester, a model, then got half a line stored, and a valid swap under a composite key refused. So the changed rows were then tried only after a constraint had refused the written ones.
A reviewer, a model, read two faults in that. The rows before the refused one had taken values back, so the changed rows could be refused in turn, on every later run. And a new file that claimed a taken value and gave it back was loaded.
Now the import decides before it loads. It takes the input for a rerun only if all unique values of those vertices are as at that place, and the graph has one of their earlier values at a vertex to which a later row gives it. Those vertices then keep their unique values up to the place, and get only the last of their other values, so no old half of a line is stored.
A new file can still meet that test, but only if the graph already has the unique values that it ends with.
A tester, a model, found that it missed a value that a `replace` frees, and 5 passed on as 5.0. Both now count (`aUniqueValueMayBeFreedByAReplaceAndTakenAsAFloat`).
Going on from the refused row was rejected. It leaves a vertex in the graph, and would skip rows that the user has deleted since.
The refusal stays for unique values of edges, and if something else has changed the values between the runs.

## Test
`ImportRerunTest`: `rowsThatPassOnAUniqueValueCanBeLoadedAgain`, `aRerunTakesNoUniqueValueBack` and `aNewFileThatClaimsATakenValueIsRefusedThoughItGivesItBack`.
`testing/known-issues/connectors/rerun-is-refused-at-an-edges-unique-value.js` shows what is left.

## Cost
In a graph with a unique constraint, an import reads its files of vertices and commits once more, or up to four times if they change a unique value. That was not measured.
