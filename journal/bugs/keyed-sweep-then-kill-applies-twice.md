# An import applied lines twice after a keyed line had deleted its bookmark

## Who found it

A tester of the import's fixes, a model.

## How it showed

A file added 10 to a balance, and then swept out vertices in a line with `writer` and `seq`. Killed just after that line and run again, it added 10 again.

## Cause

A keyed line carries only its receipt. The bookmark is put back two round trips later, and a run that finds none starts over.

## Fix

A receipt that no bookmark accounts for refuses the import, with the line and the way on. Going on after the receipt's line was considered, and rejected: a receipt depends on its line alone, so an edited copy would have had its earlier lines skipped in silence. Putting the input's id into the line's body would give `seq_reused` when the same line comes in another file.

## Test

`ImportRerunTest.aRunThatEndedJustAfterALineHadDeletedItsBookmarkIsNotRepeated`

## Cost

One more read when an import starts. After this one interruption the user must cut the file.
