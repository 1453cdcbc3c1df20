# A permission that the caller can make fail tells a price

## Who found it

The tester of feature level 6, a model.

## How it showed

A token had grants of two shapes, and the query chose among them by a parameter. With a value that made the permission fail, another tenant's row gave `query_failed` exactly if it passed the caller's filter. Ten reads told its price. Releases 0.5.0 and 0.6.0 do so too.

## Cause

Where a permission fails, the filters run, and `false AND error` is false while `true AND error` fails.

## Fix

**None was tried; it is a known issue.** To try: let a permission that fails reject the row, or fail the clause whatever the filters say. Either changes what a commit does, so it needs a feature level.

## Test

`testing/known-issues/tenants/failing-grant-tells-a-price.js` shows it.

## Cost

None.
