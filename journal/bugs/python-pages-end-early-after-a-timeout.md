# After one timed-out wait, a paged read in Python ended as if it were whole

## Who found it

The tester of the operator's tools and the clients, a model.

## How it showed

`wait_for(anext(pages))` timed out once, and the next call gave the end after 10 of 30 rows.

## Cause

A cancellation finishes an async generator. Feeds and groups had the same form.

## Fix

All three are iterator classes that keep their place.

## Test

`test_an_iterator_goes_on_after_a_cancelled_wait`.

## Cost

They have `aclose`, but no `asend` or `athrow`.
