# Lines were skipped after an import that 0.3.0 had begun

## Who found it

The tester of the fixes to the import, a model.

## How it showed

With `--skip-duplicate-nodes` and a foreign key, lines were never applied, with exit 0.

## Cause

Skipped rows now make no edges, and so fewer batches, under the same bookmark id.

## Fix

A count of 0.3.0 that includes CSV is never used. An import with lines that must not apply twice is refused, and told to finish with that release's command. Any other starts over, as before. A count of JSON lines alone is still gone on from.
Cutting as 0.3.0 did would have meant keeping its CSV reader, with its misreads.

## Test

`ImportRerunTest.aBookmarkOfTheFirstFormThatCountsCsvIsRefused`.

## Cost

Such an import is refused even where its count would have fitted.
