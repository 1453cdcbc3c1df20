# A later file's header loaded as a row if most of its names differed

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A truck with the id "id" appeared, and the table's numbers became text.

## Cause

A first row was taken for a header only if half of the names were known.

## Fix

It is also refused if the id column, or the first, holds its own name. Other columns don't count, since a column `paid` may well hold "paid".

## Test

`MisreadsTest.aLaterHeaderWithMostNamesChangedIsNoRow`

## Cost

None.
