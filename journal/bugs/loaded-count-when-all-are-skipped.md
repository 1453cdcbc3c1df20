# An import that skipped every row said that it had loaded them

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

It printed "Loaded 1,000 changes" with no edge loaded.

## Cause

A count of zero was taken for "not loaded yet".

## Fix

The count is always what this run applied. What an earlier run had loaded gets a line of its own.

## Test

`ImportRerunTest.anImportIsLoadedAnewOnlyOnceItsUserHasSeenItFinish` expects "Loaded 0 changes".

## Cost

None that is known; not measured.
