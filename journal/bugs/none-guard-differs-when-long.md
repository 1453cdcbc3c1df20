# A `none` guard's verdict depended on its length, and told a price

## Who found it

The tester of long guards, a model. The leak was a caveat in the manual.

## How it showed

A permission failed on a row that the rest of the query rejected. The guard failed if it was short, and held if it was long. Where an index answered the caller's value, it failed exactly if a hidden row had that value.

## Cause

A commit noted a failed permission on whichever rows its plan came to, even on half a match. A view ran another form of the query, which had no barrier unless it had a parameter.

## Fix

Both now run the tree that `StrictPermissions` makes, and the commit's own bookkeeping is gone. The failure is an ordinary error there, which no plan can change. The filters stand in a later clause, so they can't excuse it.

The first version ended there. But in a view a row goes on after its error, so the filters ran on its long values and gave `too_expensive`. The permission's lenient form now rejects the row in between.

## Test

`GuardConsoleTest.aGuardGivesOneAnswerWhetherShortOrLong` and `TenantsTest.aGuardThatWantsNoRowHasOneVerdictInBothGraphsAndAtAnyLength`.

## Cost

Such a guard tests a permission that may fail up to three times for a row, and matches its whole pattern before it filters. One odd row, even another tenant's, refuses the guard until it is mended.
