# The months left until a date were pushed with old values

## Who found it
The tester of the live engine, a model.

## How it showed
Near the end of a month, a watched `duration.inMonths(datetime(), x)` differed from a read for up to days.

## Cause
A view finds the next change of such a value by bisection, which needs a value that never comes back. Whole months to noon on 1 March are 1 on the morning
of 29 January, 0 that afternoon, and 1 again the next morning.

## Fix
The search for `duration.inMonths` ends at the clock's midnight. Within one day, the value moves only one way.

## Test
`CalendarTest.aValueThatComesBackOrFailsLaterIsFollowed`, and `everyFunctionOfTheClockAgreesAsDaysPass` with the new `ClockCalls`.

## Cost
Each such row is computed again once a day. Not measured.
