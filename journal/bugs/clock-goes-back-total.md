# At a change of shift, groups kept the old depot's total

## Who found it
The tester of the live engine, a model.

## How it showed
The clock moved 500 views to a new shared part, while a job unlinked the shifts that had ended. Between 157 and 299 groups kept a wrong total.

## Cause
An advance that passes a time threshold takes the data at the old time first, and then the clock. If that second step lacked a part, the view's threshold stayed,
so the next advance went back to the old time. The operators had forgotten the rows that had expired, and took one back a second time.

## Fix
After an advance that lacked a part, the next takes one step. Besides, a pipeline whose clock goes back now starts over, so that no other caller can cause this.

## Test
`ClockTest.aWriteToAShiftThatHasJustEndedCountsOnceWhileTheNextPartIsMissing`, and `RandomSharingTest.soTheyDoWhereTheClockMovesWhileAPartIsMissing`.
The random test at first hid the fault, because it never looked at the consoles that it closed.

## Cost
A change by time that needs a new part counts as a change of data, so it may be pushed within a second of the last. Not measured.
