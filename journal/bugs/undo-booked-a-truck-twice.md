# An undo of some commits of a range booked a truck twice

## Who found it
A tester of the new undo, a model. No release had it.

## How it showed
With `--by`, and a dispatcher's commits between the bad ones, a truck got two loads back. A good write to a row that bad commits had created and deleted stayed lost. Both exited with 0.

## Cause
The rule on only edges went by the first bad commit, and a row that ended as absent as it began was passed over.

## Fix
The rule covers each end that had at most one edge before every bad commit. A deletion that took another commit's write along is a conflict.

## Test
`UndoTest.goodCommitsBetweenBadOnesGetNoTruckBookedTwice` and `aGoodWriteToARowThatBadCommitsMadeAndDeletedIsAConflict`.

## Cost
Of several such edges, none comes back, where the newest could.
