# A plain `--param` with quotes in it was changed

## Who found it

The tester of the clients and connectors, a model, from an earlier tester's lead.

## How it showed

A quote moved to the end of the value, and `5" pipe` failed.

## Cause

picocli splits the entries of a map with regard to quotes.

## Fix

`--param` and `--claim` are split at their first `=`, and no more.

## Test

`CommandsTest.aPlainParameterKeepsItsQuotes`

## Cost

None.
