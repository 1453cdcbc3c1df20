# An import that 0.4.0 had begun skipped rows

## Who found it

A tester of the fixes to the connectors, a model.

## How it showed

A file with no header, long rows and a quoted `"NULL"` was begun by 0.4.0, and finished by the new command with 117 of 60,000 rows missing.

## Cause

This came with the fix for files that quote every field, and was never released. Such fields now count no characters, so batches were cut elsewhere under the same bookmark. We had seen that, and wrongly taken it for too rare to matter.

## Fix

Such an input has another bookmark, so it starts over or is refused. The next tester found the same for a file with escapes and a `--comment`, whose reading had changed too.

## Test

`ImportRerunTest.aCountOfBatchesThatWereCutOtherwiseIsNotGoneOnFrom` and `aCountOfRowsThatWereReadWithoutTheirEscapesIsNotGoneOnFrom`.

## Cost

An interrupted import of such a file can't go on across the upgrade.
