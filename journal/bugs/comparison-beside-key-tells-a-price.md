# A comparison on a row that a claim finds by key tells a price

## Who found it

The fixer of permissions, a model.

## How it showed

A row is joined to a claim by `=`, and the rest of the permission lies beyond it. A comparison on that row then shows its value through `too_expensive`.

## Cause

Such a row counts as the user's own, so the comparison comes before the rest of the permission, as it did for [a row that one edge joins](comparison-on-watched-row-tells-a-price.md).

## Fix

**None; it is still a known issue.** Probing the permission first would make ordinary groups that use a tenant's key keep all their rows. See [the order of permissions](../permission-first.md).

## Test

`testing/known-issues/tenants/comparison-beside-key-tells-a-price.js` shows it.

## Cost

None.
