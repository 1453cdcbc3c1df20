# A comparison ran before the permission

## Who found it

A model, while it fixed [a stored value](stored-value-finds-a-price.md).

## How it showed

In `l.price = saved.price AND l.carrier = user.carrier`, a hidden load with the saved price cost one more comparison, which a full budget told.

## Cause

Neither comparison reads a claim, so they ran in the order written.

## Fix

`Comparisons` makes them one condition that always tests them all. A commit looks them up together if all are equalities.

To do so always would make a view scan the whole label for `l.carrier = user.carrier AND l.region = user.region`, and read long hidden values that the documented order leaves alone.
So the first comparison still leads if it is also the most like a permission: an equality, with the vertex that a claim names. A stored value that is written first, and looks as much like one, still leaks.
No rule on the text can close that, since the safe query and the leaky one differ only in the names of their properties.

## Test

`TenantsTest.aWrittenPermissionHidesValuesAsAPolicyDoes` and `aCommitMakesAllComparisonsThatCouldBeThePermission`.

## Cost

A view with such comparisons scans its label.

## The stored value that is written first

A commit now runs such a query [behind a veil](sealing-refuses-ordinary-writes.md), so a full budget no longer tells which comparison rejected a row.
`TenantsTest.aFullBudgetDoesNotTellWhatRanBeforeThePermission` has the case.
