# A permission that fails in a `none` guard tells a price

## Who found it

A model, by reading. Another showed it on a node.

## How it showed

A console had grants of two shapes, and passed a parameter that made the permission of a `none` guard fail in its `any()`. The write gave `guard_failed` if another tenant's load passed the caller's filter, and applied if not.
Ten calls told the price. The filter could stand inside the loop or beside it. A guard over 150,000 loads told it with no loop at all, where the same guard over one load refused whatever the filter.

## Cause

Such a guard [must not hold when its permission fails](none-guard-holds-on-a-failed-permission.md). A loop's failure, and any failure in the view of a long guard, counts only for a row that the other conditions accept.

## Fix

The whole permission goes before the filter, and the view of a long guard fails there at once. `define` refuses a filter inside the loop. See [policies](../policies.md).

## Test

`FailingPermissionTest.aGuardThatWantsNoRowRefusesWhateverTheBound`, for short and long guards.

## Cost

None.
