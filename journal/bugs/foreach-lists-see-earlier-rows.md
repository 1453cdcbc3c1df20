# FOREACH matched a row's list after the writes of earlier rows

## Who found it

The tester who compared the checker with Neo4j 5.26, a model.

## How it showed

A loop over each folder's empty children deleted their parents too. One that gave each edge a way back doubled edges.

## Cause

The list was computed inside the loop over rows.

## Fix

A list whose elements come from a pattern comprehension or `COLLECT { }` is computed for all rows first. Other lists, such as a `CASE` that makes a write conditional, still see earlier rows, as they did in the tester's trials of Neo4j.
So does a subquery in the properties of a `CREATE`, where Neo4j differs. The manual now gives the rule.

## Test

`MendedMeaningsTest`.
