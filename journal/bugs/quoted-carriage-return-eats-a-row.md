# A carriage return inside quotes lost a value and the next row

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

With `1,"a\rb"` and `2,`, the first row got the value "2", and the second was gone.

## Cause

FastCSV's default parser takes the row's line feed for the end of a CRLF.

## Fix

The import always uses FastCSV's other parser, which the library's system property `de.siegmar.fastcsv.relaxed` selects.

## Test

`MisreadsTest.aCarriageReturnInQuotesIsText`.

## Cost

The check of a file of 2 million rows took 7.4 and 8.2 s of CPU time in two runs, against 4.4 and 4.8 s before, with the other fixes of misreads, on a busy machine. Its wall time was 5.2 and 5.3 s, against 4.6 and 5.7 s.
