# A read with an alias in its sort key lacked its best row

## Who found it
The tester of the live engine, a model.

## How it showed
Of five reads at one revision that ranked the orders of two hubs by `o.price * qty`, the first was right and the others were not.

## Cause
As in [alias-in-sort-key.md](alias-in-sort-key.md). From the second read on, the false bound selected from the copies of the hubs.

## Fix
The same.

## Test
`AgreementTest.theyAgreeWhereAShortcutMayNotHold`, which compares reads too.

## Cost
Such a read walks all edges of the hub. Not measured.
