# An import that started over was refused at a row that it had loaded

## Who found it
The tester of the connectors, a model.

## How it showed
A file gave truck 1 the unique plate A, then B, and passed A to truck 2. After a later row was corrected, the first one was refused.

## Cause
A `put` counts as safe to repeat, but under a unique constraint an overwritten one is not.

## Fix
`PassedValues` finds the last place in the input at which the unique values that it changes are as in the graph, and gives the rows before that place those values. Every row is still loaded.
At first it changed those rows in every import. A tester, a model, then got half a line stored, and a valid swap under a composite key refused. So the changed rows are now tried only after a constraint has refused the written ones.
A refusal anywhere in the batch was not enough, since half a line was still stored before an unrelated faulty one. The refused line itself must be one that would change (`theLinesBeforeOneThatAConstraintRefusesAreLoadedAsWritten`). A new file with such a line can't be told from a rerun.
Going on from the refused row was rejected. It leaves a vertex in the graph, and would skip rows that the user has deleted since.
The refusal stays for unique values of edges, and if something else has changed the values between the runs.

## Test
`ImportRerunTest.rowsThatPassOnAUniqueValueCanBeLoadedAgain`.

## Cost
In a graph with a unique constraint, an import reads its files of vertices and commits once or twice more. That was not measured.
