# A search with no index escaped the limit on work

## Who found it
The tester of staying up under load, a model.

## How it showed
A join by `search()` over 500 texts of 100 KB, at a revision older than the index, got no answer in 80 s.

## Cause
A scan split each text into words for one step. So it came neither to the limit, nor to the work at which a table takes the index's place.

## Fix
`StoredTerms` charges for a value's length wherever a seek of vertices or edges, or such a table, takes it apart. The script's read now builds the table and gets its rows.

Three things keep the charge from refusing what was served. One value counts as at most a sixteenth of a row's limit. The charge is left out of the test for a runaway view.
And a table that outgrows its room is given up for scanning, since a join of few rows now begins one where it used to scan.

## Test
`HiddenWorkTest.textsThatAreScannedForLackOfAnIndexCountAsWork` failed before. `aJoinScansOnIfItsTableOfWordsDoesNotFit` guards the other side.

## Cost and what is left
A query that splits over 3,200 million characters with no index is `too_expensive`. The router still splits a changed text at no charge, and a cursor of an index still checks the values that it finds at no charge.

A tester of the fix, a model, found that a search in a comprehension's subquery was then refused before its index was built. Such a subquery now reports the indexes that it missed, as `MissedIndexTest` shows. That was not enough, for two reasons. A plan did not list the indexes of such a subquery, so neither a read nor a group waited for them. And only a view that failed in the slow lane was tried again with its indexes, while this one failed in its first slice.
Both are mended, and `MissedIndexTest.aQueryAsksBeforehandForThoseOfASubqueryInsideALoop` failed before. The second has no test of its own. Such a search over megabytes is still refused `at` a revision that is older than its index, or if the graph has no room for one.
