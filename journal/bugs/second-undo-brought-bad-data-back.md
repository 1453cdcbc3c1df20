# A second run of an undo put bad data back

## Who found it
A tester of the archive, undo and purge, a model.

## How it showed
Bad commits had set a value back and forth. The second run found the newest bad value in place, and undid that commit again.

## Cause
The command undid commit after commit, and knew only values.

## Fix
Each element goes back once, by its net change, and the undo marks its own commits. See [the design](../undo.md#taking-each-element-back-once).

## Test
`RandomUndoTest.killsAndFurtherRunsChangeNothingMore`.

## Cost
An undo needs feature level 11 for its mark.
