# `abreast update` took the first step of a `reduce()` for all

## Who found it
The tester of the tools, a model. Releases 0.9.0 and 0.9.1 have the bug.

## How it showed
A `reduce()` climbed two edges from each order to a shared box, and the statement counted on that box. The batches stored 50, 100 and 120 where one commit stores 120.

## Cause
The check walks a loop's step until it knows all that the accumulator may hold, and kept what each pass said of a pattern. The first pass said that the box hangs from one order.

## Fix
A later pass replaces what an earlier one said of the same edge.

## Test
`BulkStatementTest.whatHoldsForTheFirstStepOfAReduceNeedNotForTheNext`.

## Cost
Such statements are refused.
