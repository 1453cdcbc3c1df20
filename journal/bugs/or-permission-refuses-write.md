# Writes on a few flagged rows got too_expensive

## Who found it

The tester of a fix to permissions, a model.

## How it showed

At feature level 4, a write on the 12 late trucks among 6,000 was refused if its permission was a subquery under an `OR`. So was one with `id IN` and 500 ids. 0.4.0 committed both.

## Cause

The subquery had been moved before the flag, so it ran for every truck.

## Fix

Under an `OR`, flags go before a costly permission and stay in its copy, unless the row is looked up by a single id. `id IN` no longer holds a flag back.

## Test

`CheapPermissionTest.aFlagGoesBeforeASubqueryInAWrite`. Where a flag may now show, `TenantsTest` uses one that is the same in both graphs, so it checks that nothing else shows.

## Cost

A caller who lists one id can learn that row's flag from the total work, as in 0.4.0. Other filters [still wait for the subquery](../permission-first.md#flags-go-first-again). Only feature level 4 changes. Speed was not measured.
