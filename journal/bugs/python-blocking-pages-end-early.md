# Python's blocking pages ended in silence after a failed wait

## Who found it

A tester of the changes to the clients, a model.

## How it showed

After one page had raised `unavailable`, the same iterator ended with 10 of 100 rows. A feed ended likewise after a signal.

## Cause

The iterators of `Client` were generators, which end at the first exception.

## Fix

They are objects that keep their place, and that keep an item which arrives just as a wait is interrupted.

## Test

`test_an_iterator_goes_on_after_an_interrupted_wait` and `test_pages_that_failed_do_not_end_in_silence`.

## Cost

They have `close()`, but no `send` or `throw`. One that has failed for good raises at every wait.
