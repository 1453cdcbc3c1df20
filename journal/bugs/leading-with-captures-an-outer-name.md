# The first WITH of a CALL bound outer names that it did not import

## Who found it

The tester who compared the checker with Neo4j 5.26, a model.

## How it showed

In `CALL { WITH COLLECT { MATCH (n:Hold) RETURN n.file } AS held ... }`, `n` was the outer file. So the list was empty, and a statement deleted a held file.

## Cause

Any first `WITH` saw all outer variables.

## Fix

Names that it doesn't import are treated as [a key's old name](old-name-stays-bound-after-grouping.md) is: an expression may read them, and a pattern refuses them.

## Test

`MendedMeaningsTest`.
