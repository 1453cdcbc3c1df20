# An undo missed later commits that left the old value

## Who found it
A tester of the archive, undo and purge, a model.

## How it showed
A deposit that restored a balance was lost, and a newcomer with a deleted user's id got that user's rights. The exit code was 0.

## Cause
The replay ended with the bad commits, and only values were compared.

## Fix
The replay goes to the archive's end, and notes which cells later commits changed. Deletions that the archive lacks come from the change feed. See [the design](../undo.md#taking-each-element-back-once).

## Test
`UndoTest.aLaterCommitConflictsThoughItLeftTheOldValue`, `aNewcomerInheritsNothingWithAnId`, and `UndoCommandTest.aNewcomerThatTheArchiveLacksInheritsNothing`.

## Cost
An archive with a gap after the bad commits is refused. Commits that land while the command runs are still noticed only by their values.
