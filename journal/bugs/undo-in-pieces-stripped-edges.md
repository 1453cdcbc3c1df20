# An undo in pieces left thousands of rows with no edge

## Who found it
A tester of the archive, undo and purge, a model.

## How it showed
A bad commit moved 6,000 trucks, and a constraint refused one old edge. 5,999 trucks ended at no depot.

## Cause
All edges were joined through the changed hub, and that part was cut into pieces with the removals first.

## Fix
A part is never cut, and edges are not joined through a hub that stays. See [the design](../undo.md#taking-each-element-back-once).

## Test
`UndoTest.oneRefusedRowHoldsUpNoOtherOfItsHub` and `RandomUndoTest`.

## Cost
A part of one commit whose guards pass 16 MiB stays as a conflict.
