# A watched max() showed another value

## Who found it

A tester of the live engine, a model, by reading. No release had it.

## How it showed

After one commit changed 40 vertices, `MATCH (a:A) RETURN max(a.x)` pushed a value that was not the greatest, or its group ended with `internal`.

## Cause

One change began to sort over 15 waiting rows by their ranks, and asked whether a key's order was `DESCENDING`. Another, written at the
same time, added a second order that descends, for `max()` and `last(collect())`. Together they sorted such rows backwards.

## Fix

`RowOrder.place` asks the order whether it descends.

## Test

`RowOrderTest.manyRowsAtOnceAreSortedByTheOrder`, for every order that there is.

## Cost

None.
