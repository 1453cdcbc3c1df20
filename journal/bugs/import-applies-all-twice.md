# An import that lost its last answer applied every line again

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

The link broke before the answer to the last commit. The command exited 4, and the rerun doubled every `add`.

## Cause

The last commit deleted the bookmark, so a finished import looked like one that had never begun.

## Fix

The run marks the bookmark finished, prints its result, checks that this was written, and only then deletes the bookmark. If the deletion is in doubt, it warns and exits 0. `restore --url` does the same. See [the design](../import-and-export.md#claiming-the-bookmark).

## Test

`ImportRerunTest.anImportIsLoadedAnewOnlyOnceItsUserHasSeenItFinish`, and `aBookmarkOfTheFirstFormIsGoneOnFrom` for the old form.

## Cost

Two more commits and two more reads for each import; not measured. The bookmark has five more properties, and the old form is still read.
