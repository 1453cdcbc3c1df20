# Totals alone in the last file loaded as a vertex

## Who found it

The tester of the fixes to the import, a model.

## How it showed

The vertex `Total` was loaded, with exit 0. Release 0.3.0 refused it.

## Cause

Each file was judged by itself, and one row alone shows no sign.

## Fix

The last row of the whole table is judged too.

## Test

`MisreadsTest.totalsMayBeAloneInTheLastFile`.

## Cost

None that is known; not measured.
