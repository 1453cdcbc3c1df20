# A permission that fails in a column or a step tells a price

## Who found it

A model, by reading. Another showed it on a node.

## How it showed

A console had grants of two shapes, and passed a parameter that made its permission fail. Another tenant's route then gave `query_failed` exactly if it passed the caller's filter, so ten reads told its price.
That held in a list comprehension and an `any()` that were columns, and in a step of `ANY SHORTEST` and `ANY CHEAPEST`. A pattern comprehension in a column told nothing.

## Cause

[A permission that fails rejects its row](failing-grant-tells-a-price.md) only among the conditions of a clause. Elsewhere `false AND error` is still false, while `true AND error` fails.

## Fix

A step's permission goes first, and forbids the step if it fails. `define` refuses the column's form, which [a policy](../policies.md) or a `CASE` mends.

## Test

`FailingPermissionTest.aPermissionThatFailsForbidsItsStep` and `ObjectionTest`.

## Cost

None.
