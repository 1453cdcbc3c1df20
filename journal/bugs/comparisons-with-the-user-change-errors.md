# Comparisons with the user's data gave false errors, lost true ones, and told a price

## Who found it

The tester of the core, a model. No release had these, except the last two.

## How it showed

- `l.carrier IN u.carriers AND l.price / l.km > u.least` failed as a read, while a statement skipped that row and committed. With a further filter, a statement's error told another tenant's price.
- `l.km > least AND l.price / l.km > least` failed a statement that read a claim anywhere, and such a statement lost the index of its range.
- `u.id IN d.readers AND NOT (u)-[:MUTED]->(d)` failed for another tenant's document whose `readers` was a text, and told its price.
- `l.price / l.km > s.least` dropped an own row in silence, if `s` was a vertex with settings.
- Our random test found that `u.id IN l.readers` was no permission beside `l.agent = $auth.sub OR l.km < $least`, so that it failed for hidden rows.

## Cause

`Comparisons` made one condition of several, so that work would not tell which had rejected a row. That condition failed if any part did. It was made more often for commits than for reads, and no index answered it.
And each condition that might be a permission allowed a row for all the others, so two of them vouched for each other.

## Fix

Only comparisons that can't fail are made into one, so that changes no answer. If one is a bound, or a read takes a value from an earlier clause, they also stay beside it, for an index.
Within one `MATCH`, a read's equalities don't. Its plan would turn to their index at about 2,000 visits, and so tell a stored value that `TenantsTest` wants hidden. A large join of that form is a known issue.

A comparison that joins a row to the user is a filter only if it is a bound or has a parameter. Only a permission that is no filter itself, and doesn't merely exclude rows, allows a row.
The tester proposed to go by the written order, but the order of conditions must not matter. A vertex with a constant id needs no permission for a bound on it to be a filter.

Nothing says whether `l.code = toLower(u.code)` is a permission or a filter, so its error rejects the row unless a claim or an edge has allowed that.

## Test

`WrittenPermissionsTest` compares reads, statements and guards with the same query without its permission and claims, on a graph without the hidden rows. `CheapPermissionTest.aWriteFindsOneOfATenantsManyRowsByAValue` has the indexes.

## Cost

If a comparison can fail, as `l.carrier IN u.carriers` can, an earlier one with a stored value runs before it again, and time can tell its outcome. The manual says to write the permission first.
