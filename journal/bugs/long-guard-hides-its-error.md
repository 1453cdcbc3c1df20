# A long `none` guard hid its error

## Who found it

The tester of long guards, a model.

## How it showed

A console booked a free hour, and was told that it was taken. The guard had failed on an odd value, which gave `query_failed` while the label was small.

## Cause

Every error of the guard's view was taken for a permission's, and any policy made that so for all of a console's guards.

## Fix

A permission that fails has an error of its own, `QueryError.DOUBT`. One method turns that, or the error of a marked guard, into `guard_failed`, for short and long guards alike.

## Test

`GuardConsoleTest.aGuardGivesOneAnswerWhetherShortOrLong`.

## Cost

None.
