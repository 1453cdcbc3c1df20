# A queue lost its range to a walk that could not stop

## Who found it

The tester of the core's fixes, a model. No release has it. It came with [the fix for batches and queues](limit-refused-batches-and-queues.md).

## How it showed

With 3,000 of 150,000 jobs due, `WHERE j.due < 3000 AND size(j.name) > 3 WITH j ORDER BY j.rank DESC LIMIT 1` got `too_expensive`. 0.9.0 served it.

## Cause

`WalkChoice` gave up the range for a walk by the sort key, which stops only if the graph meets its demands. When it did not, the walk read the whole label.

## Fix

A walk with demands keeps the walk of the range that it replaced, and `IndexWalk` takes that one when it cannot stop.

## Test

`WalksTest.aStatementThatCannotStopEarlyReadsOnlyItsRange`.

## Cost

Such a statement takes the range's index too. `size()` and `isEmpty()` of a string still never stop early. A walk whose demands are met still ignores a short range, as all did that could stop in 0.9.0.
