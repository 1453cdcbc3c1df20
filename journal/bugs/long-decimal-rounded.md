# A long integer written with decimals was rounded

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

9007199254740993.00 was stored as 9007199254740992.

## Cause

Only plain integers were tested against 2^53.

## Fix

A plain column refuses a decimal of that size that no double equals, unless it has an exponent, and one that overflows.

## Test

`MisreadsTest.aDecimalThatADoubleCannotHoldIsRefused`.

## Cost

None that is known; not measured.
