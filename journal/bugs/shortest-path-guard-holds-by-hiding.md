# `define` accepted a guard that held because a shorter path was hidden

## Who found it

The tester of policies, names and roles, a model.

## How it showed

A guard wanted a reviewer to be at least three steps from an author, and held for a console that could not see the direct edge.

## Cause

Only slices and totals were known to give a row for fewer rows.

## Fix

`FewerRows` also counts a search that chooses among paths, if a condition or a later clause may test its choice. Such a guard needs `"sees": "all"`. A total that refuses only by failing, as `RETURN 1 / (3 - n)` does, is still accepted.

## Test

`GuardsUnderPermissionsTest.aGuardThatTestsAChosenPathCouldHoldByHiding`.

## Cost

Consoles get `forbidden` for a stored write with such a guard, until it is marked.
