# An export left out a value that a plain commit had stored

## Who found it

The tester of the connectors, a model. The manual had it as a caveat.

## How it showed

One `put` stored 620,000 points with whole coordinates. The export and `restore --url` left them out, and the import of that export reported success.

## Cause

The export spelt `1` as `1.0`, so the value no longer fitted a request. Only statements were checked for that. The file did not record what it lacked.

## Fix

A line that is too long now has whole coordinates without a fraction, which rescues such stored values. Such a line also has `x`, `y` and `srid` for a place on the earth, which is its shortest spelling. Others exist, such as weeks in a duration, so a node also refuses a plain change whose value would not fit again. An export that still leaves a value out gets a further mark, and its import exits with 1.

## Test

`OmissionsTest`, and `DataTest.aValueThatFitsOnlyAsItsClientSpeltItIsRefused`.
`testing/known-issues/connectors/export-leaves-out-an-early-value.js` shows what is left.

## Cost

A node estimates the size of each value that it is sent, and writes out one that may be near the limit. That was not measured. A value that an earlier release stored under another short spelling, or built in a statement, is still left out. No lines could carry it, since this release refuses every commit that would leave such a value, also one that appends to it. A backup holds it.

Carrying it would need a change that is sent in pieces, and a limit on encoded size in place of JSON size. That is not worth a format, since nothing is lost in silence: the export names the value and exits with 1. So it is listed as a refusal.
