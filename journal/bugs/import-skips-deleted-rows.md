# An import passed over rows that had been deleted

## Who found it
The tester of import, `update` and the follower, a model.

## How it showed
After Ctrl-C the user deleted the label and ran the import again. It printed `Loaded`, and 7,000 of 20,000 rows were missing.

## Cause
A job's position was trusted unless the graph had lost its very last vertex.

## Fix
Before it passes over batches, a run checks by guards that their vertices and edges exist. If one is gone, input that is safe to repeat starts over, and for other input the command asks.
It checks only what follows the last loaded line that may delete. It compares no properties, since clients may rightly have changed those.

## Test
`ImportRerunTest.anImportDoesNotPassOverRowsThatAreGone`.

## Cost
A run that goes on reads the loaded part once more, and sends a commit of guards for each of its batches.
