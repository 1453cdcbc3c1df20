# An aggregate dropped a CALL's ORDER BY, and the order of a UNION's parts

## Who found it

The tester who compared the checker with Neo4j 5.26, a model.

## How it showed

A statement sorted backups in a `CALL`, counted their parts, skipped one and deleted the rest. It kept the oldest in place of the newest.

## Cause

The checker marked any order within rows in no order as one that an aggregate may drop. The manual allows that only for unwound lists.

## Fix

`RowSequence` knows whether its keys come from an `ORDER BY` or a `UNION`, and an aggregate keeps those.

## Test

`MendedMeaningsTest`.

## Cost

A view that aggregates such rows, and shows the groups' order, now holds each row's sort keys. An `ORDER BY` on the groups avoids that. It was not measured.
