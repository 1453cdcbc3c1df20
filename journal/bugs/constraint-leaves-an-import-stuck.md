# Two faulty lines in one batch left an import stuck

## Who found it
The tester of the connectors, a model.

## How it showed
It named no line, left good lines out, and refused the corrected file.

## Cause
The cluster blames one change, which under a constraint need not be the first faulty one. The commit of the lines before it was refused too, and that passed for an interruption.

## Fix
The import tries again with the lines before each new refusal until they apply, and reports the last refusal. Halving would be quicker, but could blame a line that the next one mends.

## Test
`ImportRerunTest.theFirstOfSeveralFaultyLinesInABatchIsNamed`.

## Cost
Up to one refused commit for each faulty line of a batch. The refusal is now recorded in a commit of its own.
