# A loop over a claim's list tests its filter first

## Who found it

A tester of the fixes to Cypher, a model.

## How it showed

With `any(c IN $auth.carriers WHERE filter AND c = l.carrier)`, a console worked out another tenant's price in 10 calls.

## Cause

The loop's element is not known to come from a claim.

## Fix

From feature level 5 the element is trusted if its list is, also in the loop's subqueries.

The order alone is not enough in a view, which reads a loop's properties and runs its subqueries before the loop. So a condition that needs some element to pass is treated as an `OR` is:
its permission is copied into an `any()` of its own, which goes first (`TiedLoops`). That also rejects a row for which the permission gives null.

A loop ends at its first error. So there is no copy if the permission computes on the element, as in `any(n IN $auth.shares WHERE n > $least AND l.price / n > 1)`, where it would fail for an element that the filter skips.
That [missed other ways to fail](loop-copy-fails-for-skipped-element.md).

## Test

Eleven forms in `TenantQueries`, and `TenantsTest.aLoopSkipsAnElementThatItsPermissionWouldFailFor`.

## Cost

An accepted row runs the permission twice. Such commits take other steps at level 5. Speed was not measured.
