# After an undo, an update or an import skipped the undone rows

## Who found it
A tester of the archive, undo and purge, a model. The tester of a hospital's beds, also a model, found the import.

## How it showed
The next run went on from its old place, and reported success.

## Cause
Only `--update` with no `--until` abandoned a run, and nothing abandoned an import.

## Fix
`UndoneJobs` abandons every unfinished import, restore or update of which a step is undone, before anything else changes. A graph that the load had closed stays closed until the undo has left no conflict.

## Test
`UndoCommandTest.anUpdateStartsAfreshOnceARangeOfItIsUndone` and `anUnfinishedLoadKeepsTheGraphClosedUntilAllOfItIsUndone`.

## Cost
An undo of only some steps of an unfinished update is refused.
