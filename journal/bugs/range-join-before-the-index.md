# A join by a range was refused at a revision older than its index

## Who found it
A fixer of the views, a model, by reading the code.

## How it showed
A read `at` an older revision that joined 2,000 time slots with 20,000 loads got `too_expensive`, and was answered at the newest.

## Cause
An index answers only from the revision at which it was built, and only an index of values had a table to stand in for it.

## Fix
`RangeTable` does the same for an ordered index, and for an index of boxes by its first field.

A label whose table doesn't fit is still refused, as `large-join-before-the-index.js` in the known issues shows. Taking candidates from the newer index would need no table for the label. But it needs one for all vertices changed since, and a second pin for each read, so it was not built.

## Test
`CheapQueriesTest.norDoesAJoinByARange`, and `AgreementTest` with shrunk thresholds, where every second scan uses a table.

## Cost
Such a join holds 12 bytes a vertex while it runs. Not measured.
