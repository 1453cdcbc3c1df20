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

## What a further tester found
A tester of the last changes to rights, a model, showed that a test of one element, by `UNWIND` or `head`, still counts for a whole list. That is open too. A sound `all(x IN $p WHERE ...)` is not taken for a test, so such a write needs `LIST<MAP>` in `types`.
`MAP` can't be refused until `all()` counts, or a list of maps would have no sound spelling.
