# An import blamed a good line when many large deletes shared a commit

## Who found it

The tester of the import, a model.

## How it showed

1,000 lines that each deleted a vertex with 1,100 edges ended with `too_large` and "correct it".

## Cause

Lines are packed by their own size, but a commit's limits also count what it removes.

## Fix

After `too_large`, the lines before the blamed one commit by themselves, and the bookmark's new property `part` names the first line that is left. Only a line that comes first is refused.

## Test

`ImportRerunTest.linesThatAreTooMuchForOneCommitEachApplyOnce`

## Cost

The bookmark has one more property. Batches are cut as before, so earlier bookmarks hold.
