# Python got the last second of the year 9999 as a dictionary

## Who found it

The tester who built a hospital's beds from the manual, a model.

## How it showed

`9999-12-31 23:59:59` in New York came back wrapped.

## Cause

`astimezone` goes through UTC, where that moment is in the year 10000.

## Fix

The client attaches the zone to the local time, with the `fold` that gives the node's offset. If none does, the offset stays.

## Test

That value in `test_a_value_comes_back_as_it_went_and_can_be_guarded`.

## Cost

None.
