# In a query with `$auth`, a subquery ran before the cheap filter

## Who found it

The tester of the fix for [too-expensive-tells-other-tenants-values](too-expensive-tells-other-tenants-values.md), a model. No release had it.

## How it showed

`WHERE l.late AND NOT EXISTS { ... }` ran its subquery for every load, and not for the one in 1,000 that was late. Reads and writes that 0.3.0 served got `too_expensive`.

## Cause

Any condition that named a trusted variable, or two variables, was taken for the permission, and went before all filters.

## Fix

Where hops and keys already join its variables to the claims, a costly condition that reads no claim goes after their plain filters. Where a costly condition is the only
permission, a test of a flag goes before it, since no caller can steer that.

## Test

`PermissionTest`.

## Cost

Both rules let a little show, which the manual lists. A subquery that is the only permission still runs before any filter with a number, a text or a parameter, so such a query over a large
label may get `too_expensive` where 0.3.0 served it. Planning the subquery as a join from the user would mend that. Level 3 only.
