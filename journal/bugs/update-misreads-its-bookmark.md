# A corrected update repeated or skipped vertices

## Who found it
A tester, a model, whose part was constraints and bulk updates.

## How it showed
An update of `(v:Asset)` stopped, and went on as `(v:Asset&!Scrapped)` with `--name`. It multiplied 120 of 199 prices twice. With another label it skipped 79.

## Cause
The bookmark held a label and an id, but not whose place that was. The new statement went through first labels, and took the place for its own.

## Fix
The bookmark's second format names the leading vertex and its label, and a statement that this vertex can't lead is refused.
The default name is made as before, so the same command still finds a bookmark of 0.9.0 and goes on. With `--name`, such a bookmark serves only if its place can mean one thing:
a single vertex of the match has that label, and no vertex of the graph has it as a second one.

## Test
`BulkUpdateTest.aCorrectedStatementMustGoThroughTheSameVertices` and `aBookmarkOfTheFirstFormatServesOnlyWhereItsPlaceIsClear`.
