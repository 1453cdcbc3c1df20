# At a change of shift, groups ended with an internal error

## Who found it
The tester of the live engine, a model.

## How it showed
With `max()` as the total, groups ended with "a row left a sorted bag that didn't hold it".

## Cause
As in [clock-goes-back-total.md](clock-goes-back-total.md).

## Fix
The same.

## Test
The case of `max` in `ClockTest.aWriteToAShiftThatHasJustEndedCountsOnceWhileTheNextPartIsMissing`.

## Cost
The same. Not measured.
