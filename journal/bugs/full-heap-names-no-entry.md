# Voters that ran out of heap did not say which entry to set aside

## Who found it
A later tester of the operator's tools, a model.

## How it showed
A statement at feature level 2 ran every voter out of heap. None logged the entry, and the proof that `set-aside` needs was not made to outlast the
machine.

## Cause
The launcher has Java exit as soon as the heap is full, before any of our code runs.

## Fix
A voter does both beforehand, for a new entry that is slow to apply (`SlowEntryWatch`). Below level 3 it waits 0.2 s, and otherwise 5 s. That also
covers an entry that hangs, or that has the kernel kill the process.

The script asked for the words `Cannot apply`, which a voter cannot truly say beforehand. It was replaced with one that accepts `Still applying` too.

## Test
`SlowEntryWatchTest`.

## Cost
One line in the log and three flushes for such an entry, and one more for each flush of the log while it lasts. A heap that fills in under 0.3 s may
still leave no line. Speed was not measured.
