# Rows of totals loaded when a table had several files

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

Two sheets that were each refused loaded a vertex "Total" together.

## Cause

Only the table's last row was judged.

## Fix

Each file is judged, by its own sums and those of the table.

## Test

`MisreadsTest.eachFileMayEndInTotals`.

## Cost

None that is known; not measured.
