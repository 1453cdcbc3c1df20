# A commit ended a group whose data had grown while it slept

## Who found it
The tester of the fix for views that start over, a model.

## How it showed
A join was opened over 10 loads, and 60,000 more came that it filtered out. A commit of 30,000 notes that did not concern it ended it with `too_expensive`. It was never released.

## Cause
Both the estimate of starting over and the allowance of work grew only by advances, and the view had none.

## Fix
The estimate grows with the graph. A view that starts over by routing's choice may take the node's whole limit of work.

## Test
`FloodTest.aViewThatStartsOverToSaveRoutingMayPassTheLimitOfAFirstEvaluation`.

## Cost
Such a view is stopped at 200 million steps if it runs away. One that is dearer than that, and is taken for cheap, still ends.
