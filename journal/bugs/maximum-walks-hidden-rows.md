# A maximum walked past other tenants' rows

## Who found it

A tester of the rewriter, a model, by reading. No release had it.

## How it showed

The plan of `MATCH (l:Load) WHERE l.carrier CONTAINS $auth.sub RETURN max(l.price)` went through all loads in the order of their
prices. Such a walk's work tells how many hidden prices are above the caller's best. The manual allows that only for an `ORDER BY`.
It was seen in the plan; nobody worked out a price from a running node.

## Cause

The rule that turns `min()`, `max()` and `head(collect())` into a ranking did not look for a permission.

## Fix

Under a permission, the rule makes such a ranking only if every match starts from an id or from a vertex that its row holds.

## Test

`TenantsTest.aTotalWalksNoIndexOfOtherTenantsValues`.

## Cost

Such a total hears every row that its permission accepts, as it did in 0.7.0. That includes a permission such as `{carrier: $auth.carrier}`.
