# A line that never applied let a row overwrite an edge

## Who found it
A reviewer, a model, by reading.

## How it showed
A row with no key had other values than its edge, and a line of JSON in the same command set those properties too. The line's guard failed, and the row had overwritten the edge without `--overwrite-edges`.

## Cause
`NamedValues` left out of the comparison every property that a line named, as if each line were sure to apply. Even a line with no guard is not, since one before it may be refused.

## Fix
A stored value is now passed over only if the input itself sets that very value, before its first line that is not safe to repeat. So whatever a row overwrites is in the input, and the rerun that the exemption was made for still loads.

## Test
`ImportRerunTest.aLineThatMayNotApplyLetsNoRowOverwriteAnEdge`.

## Cost
A rerun needs `--overwrite-edges` if a guarded line has changed a row's value. A parallel edge that a line names is compared by a query, which goes through all edges between its ends.
