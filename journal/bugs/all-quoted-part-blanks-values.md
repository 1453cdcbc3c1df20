# A file with no header that quoted every field blanked stored text

## Who found it

The tester of the clients and connectors, a model.

## How it showed

Under `--header`, `""` overwrote a name with the empty string, and `--null NULL` stored "NULL".

## Cause

Only the table's first header told whether every field is quoted.

## Fix

Each file after the header is read ahead until its first field with no quotes.

## Test

`MisreadsTest.aFileWithNoHeaderMayQuoteEveryField`

## Cost

Such a file is read twice as often. Not measured.
