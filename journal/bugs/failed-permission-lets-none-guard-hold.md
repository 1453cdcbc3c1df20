# A permission that failed in a search let a `none` guard hold

## Who found it

The tester of policies, names and roles, a model.

## How it showed

A guard wanted no document that lacked an allowed way to the root. A list of editors was a string, and one user deleted the document of another.

## Cause

In a `none` guard, every `Tentative` that rejects on failure gave true. That was meant to let a row reach a later test, but nothing tests a step again, and under a negation the extra path removed the row.

## Fix

Such a test is false, as in a read. One that comes from a written permission also leaves a doubt, which refuses the guard.

## Test

`GuardsUnderPermissionsTest.aPermissionThatFailsAllowsNoStep`.

## Cost

A guard is now refused if its permission fails for any step that the search tries, even one that leads nowhere.
