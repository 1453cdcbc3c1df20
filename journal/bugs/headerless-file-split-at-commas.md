# A file with no header was split at the wrong character

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

`1;52,52;13,405` loaded with the id "1;52".

## Cause

The separator was the commonest in the first row, which was data.

## Fix

Each separator in the first row is tried against the given number of columns. Of several that fit every row, a tab wins, and a comma loses under `--decimal-comma`. Otherwise the file is refused.

## Test

`MisreadsTest.withNoHeaderTheSeparatorIsTheOneThatFits`.

## Cost

One more pass for each separator that fits, if the first row has several; not measured.
