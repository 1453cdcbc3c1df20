# An undo deleted the new row though the old one was refused

## Who found it
A tester of the archive, undo and purge, a model.

## How it showed
After a change of ids under a unique constraint, rows that no later commit had touched were gone under both ids.

## Cause
Halving a refused commit separated each old vertex from the successor that held its unique value.

## Fix
Elements that pass a unique value between them are one part, and parts that a constraint refused are tried again after the others. See [the design](../undo.md#taking-each-element-back-once).

## Test
`UndoTest.aRowGoesOnlyIfTheOneWhoseUniqueValueItTookComesBack`.

## Cost
None is known.
