# A permission in a later clause makes each group keep a whole label

## Who found it

A tester of the fixes to Cypher, a model.

## How it showed

Of 30 rankings over 200,000 loads, 18 got `overloaded`. Release 0.5.0 served all, but could leak values through this form, which is worse.

## Cause

Lookups are forgotten before any clause with a permission, even one with no tie to their rows, so the ranking no longer reaches its index.

## Fix

In a query with a `LIMIT`, the small clauses of a permission that mention none of the rows are also asked first, as one `EXISTS` (`Admission`). If that holds they reject no row, so the lookups are kept.

Three other ways were dropped on paper:

- Just keeping the lookups lets a user whom the permission rejects compute on every row.
- Moving the clause changes which errors count, and scans the label once for each of its matches.
- Keeping only the sort key in the lookup loses the index as soon as another column can fail.

The errors of the earlier clauses count even if the permission rejects all rows, as they do in a guard. So if those clauses can fail, they still run for such a user, in a subquery whose rows nobody reads.

## Test

`CheapPermissionTest.aRankingKeepsFewRowsThoughItsPermissionComesLater`. Two tests of rankings in `TenantsTest` and four forms in `TenantQueries` check the answers, and that nothing shows.

## Cost

The permission is matched twice, which took about 2 KiB more in the test's view. A later permission that does depend on the rows, or visits over 256 vertices and edges, still keeps a ranking from its index. No format changes.
