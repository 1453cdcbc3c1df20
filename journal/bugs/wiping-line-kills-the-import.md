# A file that began by emptying the graph, or by asking for an empty one, could not be loaded

## Who found it

The tester of the fixes to the import, a model.

## How it showed

The graph was emptied and nothing was loaded. A first line with the guard `none: MATCH (n) RETURN n` was always refused. Release 0.3.0 loaded both.

## Cause

The first is that of [sweeping-line-applies-all-twice](sweeping-line-applies-all-twice.md). For the second, the claim puts a vertex in the graph before line 1.

## Fix

If a query's guard refuses the first batch, the run deletes its bookmark and sends the batch again, guarded on the bookmark's absence. That alone would let a dead run's batch apply after a rerun has finished. So the batch has a deadline of five seconds, and a run that took this way doesn't finish sooner.
A line with its own key has only one try, so there the bookmark goes first.
Still open: a first line whose guard holds only because of the bookmark, such as `some: MATCH (n) RETURN n` on an empty graph, applies.

## Test

`ImportRerunTest.theFirstLineMayAskForAnEmptyGraph`.

## Cost

Such an import takes at least five seconds. So does one whose first line has both a key and a query's guard.
