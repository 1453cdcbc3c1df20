# A group was pushed an error where a read had rows

## Who found it
The tester of the core, a model, on 0.11.1.

## How it showed
A step of a bounded chain failed only on a longer path. With about 36,000 far ends, the group showed `query_failed` with a note of doubt, and a read at that revision gave rows.

## Cause
If the search that settles such an error passed a limit, the view [published the listing's error](group-kept-the-error-of-a-costly-search.md) as its result. A watched view passes the limit on memory long before a read does.

## Fix
An error that is not settled is no result. The query gets `too_expensive`, as a statement always did, and the error in doubt is deleted with its retries.

## Test
`ListedPathsTest.aSearchThatPassesALimitIsRefusedUnlessTheListingNoLongerFails`.

## Cost
A group that is within a small factor of a limit now ends when one of its steps fails. It used to show the error and recover.
