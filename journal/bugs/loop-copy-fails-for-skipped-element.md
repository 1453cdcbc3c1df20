# A loop's copied permission fails for an element that the query skips

## Who found it

The tester of the fixes to permissions, a model.

## How it showed

`any(g IN $auth.grants WHERE g.kind = $kind AND g.scope.carrier = l.carrier)` gave `query_failed` in a read, a group, a guard and a write,
if an earlier grant of another kind had a text for its scope. So did a subquery that divided by zero for a skipped element. Release 0.5.0 gave the row.

## Cause

The [fix of a leak](loop-over-claims-tells-a-price.md) copies a loop's permission into a loop of its own, without the caller's conditions. A loop ends at its first error.
`TiedLoops.mayFailForSome` was to prevent the copy then, but it misses a property of a value that is no map, and all that fails through another variable.

## Fix

In the fifth edition, which is that of feature level 6, the copy's test is an `Expr.Tentative`, which never fails. An element for which the permission fails passes the copy, and the loop as written raises the error if it comes to it.

That alone would let one grant of another kind open every row to the filters, whose work shows hidden values. So such an element passes only if the loop's cheap conditions on the element alone, such as `g.kind = $kind`, don't reject it.
Their parameters don't make the copy a steered tie, so it keeps its rank.

A longer list of what can fail was rejected. It would have to take in `g.carrier`, the commonest form, which would lose its protection.

If only a costly condition, or one that reads the row, skips the element, the answer is right, but the filters run on other tenants' rows. They do so wherever a permission fails.

## Test

`SkippedElementTest` pins that level 5 still fails, and that levels 4 and 6 don't. `TenantsTest` has two tests of skipped elements, for answers and for work. `TenantLogs` records the form.

## Cost

A feature level, so release 0.6.0 can't read the log, checkpoints or backups of an upgraded cluster. `Roster.SEMANTICS` rose, so groups take a snapshot when they move between the releases.
The copy takes one more step for each element. Speed was not measured.
