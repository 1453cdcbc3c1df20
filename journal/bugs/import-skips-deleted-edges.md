# An import still passed over some rows that had been deleted

## Who found it
A tester of the changes to undo, import, `update` and the follower, a model.

## How it showed
An import with `--skip-dangling-edges` was interrupted, its edges were deleted, and it was run again. It exited with 0, and half of the edges were missing. Lines of Cypher did the same.

## Cause
[The check of loaded rows](import-skips-deleted-rows.md) left out all edges under that option. It also took every Cypher line for one that may delete, which excuses whatever is missing before it.

## Fix
Under that option it checks every edge that doesn't dangle now. A statement excuses missing rows only if its text contains `DELETE`.
What a statement has itself made is still not checked, since the command can't tell what that was. To ask at every rerun of such a file would have stopped ordinary reruns, so this remains a known issue.

## Test
`ImportRerunTest`: `anImportThatSkipsDanglingEdgesDoesNotPassOverEdgesThatAreGone` and `aStatementThatDeletesNothingDoesNotExplainARowThatIsGone`.

## Cost
A skipped edge whose end has appeared between the runs looks like a deleted one, so the import starts over or asks.
