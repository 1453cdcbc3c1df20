# Empty text was dropped from rows that had no bare field

## Who found it

The tester of the clients and connectors, a model.

## How it showed

Under a quoted header, `""` was the empty string in some rows, and set nothing in others.

## Cause

A quoted header was taken for a file that quotes every field.

## Fix

Every file is read to see whether it does, up to its first bare field. A tester of the fix, a model, found that a comment with commas counted as such a field, so only rows count now.

## Test

`MisreadsTest.aQuotedHeaderDoesNotMakeAFileThatQuotesEveryField`

## Cost

One more pass over a file that quotes everything. An interrupted import of a file that is now read otherwise starts over.
