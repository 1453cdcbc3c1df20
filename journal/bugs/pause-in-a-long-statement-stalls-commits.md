# A pause in a long statement was waited out again

## Who found it

The tester of the whole cluster under faults in 0.9.0, a model.

## How it showed

A lone voter was paused for 8 s while it ran a long statement that read the clock. Afterwards no long statement was answered for 12 s.

## Cause

Such a statement runs again as of a time that lies ahead, by one and a half times what its first run took, and then waits for that time. The first run's time included the pause, and was never measured again.

## Fix

Each run is timed. If the wait that remains is over 100 ms longer than two such runs, the statement gets an earlier time and runs once more. A fixed bound on the lead was rejected, since a statement that truly takes longer would miss its time at every try, and then run while all commits wait.

## Test

`SequencerTest.aPauseInALongStatementThatReadsTheClockIsNotWaitedOutAgain` was seen to fail first.

## Cost

One more run after such a pause.
