# An empty list was taken to hold its pattern's rows

## Who found it

A tester of the rewriter, a model, by reading. No release had it.

## How it showed

`MATCH (:Shop {id: $shop}) MATCH (c:Code) WITH collect(c.id) AS ids MATCH (b:Box) WHERE b.code IN ids RETURN b` gave boxes
although there was no such shop, and with `NOT` it left them out. `collect(c) AS all, count(*) AS n UNWIND all` gave rows in the same case.

## Cause

Two rules match the collected pattern again in place of reading the list. They took a group as proof that the clauses beside that
pattern had a row. An aggregation with no key has its group even if they have none.

## Fix

With no key, `Division.atKeys` divides only where the other clauses are certain to give a row.

## Test

`RulesTest.aListIsEmptyIfAnUnjoinedClauseGivesNoRow`.

## Cost

Such a query builds its list, as it did in 0.7.0.
