# A view missed an overflow that the clock caused behind a null

## Who found it
A model that read the views' shortcuts while fixing others. The widened random queries then showed it.

## How it showed
In tests only. Where `v.n` was null, a view of `(timestamp() - v.t) * 93000000000 + v.n < 0` kept its rows after the product overflowed, while a read failed.

## Cause
A value of the clock that was null was taken to stay null.

## Fix
A null is followed like any other value, to the time at which it becomes an error.

## Test
`CalendarTest.aValueThatComesBackOrFailsLaterIsFollowed`, and `everyFunctionOfTheClockAgreesAsDaysPass`.

## Cost
Two more evaluations for each row whose value is null. Not measured.
