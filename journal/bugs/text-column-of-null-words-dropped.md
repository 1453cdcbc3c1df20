# A column of nothing but NA or None was dropped

## Who found it

The tester of the fixes to the import, a model.

## How it showed

The region `NA` of every row was left out, with exit 0, and so was a quoted `"None"`.

## Cause

The fix for [a column of NULL](null-column-overwrites-numbers.md) took every word for null as no value.

## Fix

Such a column is text if quotes mark a word as text. It sets nothing if all its words are `NULL`, in any case. Otherwise it is refused, with both remedies.

## Test

`MisreadsTest.aColumnOfWordsThatMayBeTextIsNotDropped`.

## Cost

A file with a column of only `NA` needs `--null NA` or `:string`.
