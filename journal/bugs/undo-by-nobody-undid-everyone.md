# `undo --by ""` took back everybody's commits

## Who found it
A tester of the archive, undo and purge, a model.

## How it showed
A script's unset variable undid all commits in the range, with exit code 0.

## Cause
The empty text equalled the empty user of every commit with no `for`.

## Fix
An empty `--by` or `--update` is refused.

## Test
`UndoCommandTest.anUpdateStartsAfreshOnceARangeOfItIsUndone`.

## Cost
None is known.
