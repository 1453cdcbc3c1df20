# A truncation that overrides a larger field froze until midnight

## Who found it
The second tester of the live engine, a model.

## How it showed
A watched `localtime.truncate('minute', localtime(), {hour: 0})` stayed at 00:59, while reads went on.

## Cause
Every truncation was taken for a value that never comes back within a day. This one comes back each hour, so the search saw no change.

## Fix
A truncation is trusted only until its unit ends, during which it is constant whatever its fields are. Computing it at every revision would have been
right too, but the start of a shift, `datetime.truncate('day', datetime(), {hour: 6})`, would then cause a commit every second.

## Test
`CalendarTest.aValueThatComesBackOrFailsLaterIsFollowed`, and `everyFunctionOfTheClockAgreesAsDaysPass`.

## Cost
None is expected. Not measured.
