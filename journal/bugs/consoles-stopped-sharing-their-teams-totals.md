# Consoles stopped sharing their teams' totals

## Who found it
A tester of the changes to views, a model.

## How it showed
A policy unwound the user's stored list of teams. With 400 consoles, 500 writes took 39,840 advances, where 0.11.1 took 500. No row was wrong, and no release had this.

## Cause
[A cut by value takes only a list that can hold no vertex](part-took-a-vertex-for-its-id.md), and that test knew only a property or a known type.

## Fix
`ValueCuts.isPlainIn` follows the list's column through `UNWIND`, `coalesce`, subqueries and every branch of a union. Anything that may be a vertex still prevents the cut.

## Test
`PermissionModelsTest.aListOfStoredValuesHasAPartForEach`, and `aListOfVerticesShowsNoRowOfTheirIds` for the lists that must show nothing.

## Cost
None that we know of.
