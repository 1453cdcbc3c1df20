# A permission that the caller could make fail told a price

## Who found it

The tester of feature level 6, a model.

## How it showed

A token had grants of two shapes, and the query chose among them by a parameter. With a value that made the permission fail, another tenant's row gave `query_failed` exactly if it passed the caller's filter. Ten reads told its price. Releases 0.5.0 and 0.6.0 did so too.

## Cause

Where a permission fails, the filters run, and `false AND error` is false while `true AND error` fails.

## Fix

From feature level 7, a permission that fails rejects its row. The checker lists those conditions in each clause (`Rejections`), and views, commits and the oracle read that list. They are the conditions
that read a claim, the keys, those that join a variable which no edge or key joins, and the fixed ones on the way to a row that the caller filters. Any other error counts as before.

These were weighed and not built:

- To fail the clause whatever the filters say. One tenant's odd value would then fail every other tenant's query.
- To wrap each permission in an expression that catches its error. The planners would no longer see the `=` or `IN` that an index serves. A second, wrapped copy keeps the index, but doubles the work.
- To reject in every subquery too. Under `NOT EXISTS` a list of bans that fails would then ban nobody. So a subquery's error passes to the condition around it, which rejects its own row.
  Only beside a filter with a parameter does it reject the inner row, since the outer row would else come and go with a hidden value.

## Test

`FailingPermissionTest` has fifteen forms, each of which fails a guard and a write at level 6, and five whose errors must still count.
`TenantsTest.aFailingGrantLetsNoFilterWorkOnOtherRows` compares the work.

## Cost

A mistake in such a condition shows as missing rows. That includes a filter that shares an `OR` or a loop with `$auth`.

The first form of the fix let a `none` guard hold if its permission failed, so that a claim of the wrong type could have double-booked a driver. Such a guard now refuses whatever its filters say.
