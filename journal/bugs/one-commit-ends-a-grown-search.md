# One commit ended a running text search

## Who found it
The tester of a fix, a model.

## How it showed
A search by `=~` had watched its label grow to 100,000 notes. A commit of 5,000 more, none of which matched, ended it with `too_expensive`. No release had this bug.

## Cause
The fix of [conditions-stall-all-groups](conditions-stall-all-groups.md) leaves a view to test changes that its sieve would have held back. The view compared their number with the work of its first evaluation, took starting over for cheaper, and read the whole label.

## Fix
Such a view does not start over for the number of its touches. Its advance may take 200 million steps, and for each touch as many as a sieve may spend on one, so that work which has only moved from routing to the view cannot end it. It keeps that right until its inbox is empty.

That alone was not enough. Under an import of 200,000 notes the inboxes of nine searches overflowed, and seven ended as they started over. So a view that starts over to save routing gets the same allowance for each element of the labels and types that it searches.

A budget for sieves that grows with the batch was rejected, since a bulk write would again hold up every group.

## Test
`FloodTest.aViewMayTakeTheWorkThatItsSieveWasSpared`.

## Cost
Any view that such a batch touches follows it change by change, even where starting over would be faster. A view that runs away just then is stopped later, after up to 4,096 more steps for each element. Not measured.
