# A column of nothing but NULL overwrote numbers with text

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

Weights became the string "NULL".

## Cause

A column with no values stayed text.

## Fix

A plain column that has only words for null sets nothing, with a note.

## Test

`MisreadsTest.aColumnOfNothingButNullsSetsNothing`.

## Cost

None that is known; not measured.
