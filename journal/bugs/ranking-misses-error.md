# A ranking hid an error, and then showed one that was gone

## Who found it
The tester of the live engine, a model.

## How it showed
A ranking over a seek by a computed id had rows where a read failed. Once the datum was mended, the group failed and the read had rows.

## Cause
A view starts by making a shortlist for all its input rows, and then reads that list row by row. A row whose id fails is walked without the list,
and the list then stopped at that row's entries for ever. Later rows got nothing, and their errors were taken back without having been counted.

## Fix
`Shortlist.advance` skips the entries of earlier rows.

## Test
`AgreementTest.theyAgreeWhereAShortcutMayNotHold`, whose seeks have ids that fail.

## Cost
None is expected. Not measured.
