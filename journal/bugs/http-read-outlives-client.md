# A large HTTP read outlived its client

## Who found it
The tester of staying up, a model.

## How it showed
Reads of 1 MB that waited for a far revision stayed after their clients had left, and other clients' large reads got `overloaded`.

## Cause
A large request is decoded in the background, and cancelling the composed future did not reach the endpoint's own.

## Fix
The cancelling is passed on.

## Test
`HttpConnectionTest.aLargeRequestIsCancelledWhenItsClientLeaves`.

## Cost
None known.
