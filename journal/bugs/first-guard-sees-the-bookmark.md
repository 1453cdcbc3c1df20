# The first line's guard passed on the import's own vertex

## Who found it

A tester of the import's fixes, a model.

## How it showed

On an empty graph, `some: MATCH (n) RETURN n` held and the line applied. A guard that computed with ids failed.

## Cause

The claim stepped aside only after `guard_failed`.

## Fix

It steps aside first, if a guard's query may match a vertex with no edge and an unnamed label (`Mentions.matchesAnyVertex`), or is named.

## Test

`ImportRerunTest.theFirstLinesGuardNeverSeesTheBookmark`

## Cost

One more commit for such an import.
