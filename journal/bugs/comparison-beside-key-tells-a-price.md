# A comparison on a row that a claim finds by key tells a price

## Who found it

The fixer of permissions, a model.

## How it showed

A row is joined to a claim by `=`, and the rest of the permission lies beyond it. A comparison on that row then shows its value through `too_expensive`.

## Cause

Such a row counts as the user's own, so the comparison comes before the rest of the permission, as it did for [a row that one edge joins](comparison-on-watched-row-tells-a-price.md).

## Fix

A caller's filter now waits for every condition on the claims in its pattern. See [policies](../policies.md).

## Test

The view module's `TenantsTest.aRowThatAClaimFindsWaitsForTheRestOfItsPermission`.

## Cost

Such a query follows the rest of its permission for every row that the key finds.
