# A part of a parameter booked a slot twice

## Who found it

The tester of the order of writes, a model.

## How it showed

`define` accepted a console's write whose guard compared `$shift.start`, if another guard tested `$shift.truck`. Text for the number then booked a taken slot. So did a local time less a duration, and a value that the statement converted with `toString` or `toIntegerOrNull`.

## Cause

A test of a part counted as a test of the whole, and the check followed neither a subtraction nor most conversions.

## Fix

Each part has a name of its own. The check follows the subtraction of a duration, and every conversion.

## Test

`UntypedParametersTest`.

## Cost

More stored writes need `types` before a console may call them.
