# A filter inside an EXISTS with a claim failed in silence

## Who found it

The tester of joins, a model. Releases 0.9.0 and 0.9.1 have it too.

## How it showed

`EXISTS { MATCH (l:Load {carrier: $auth.carrier}) WHERE l.tons > t.tons / t.axles }` divided by zero for one of the tenant's own trucks. A read dropped that truck, and a statement skipped it and committed.

## Cause

The whole `EXISTS` reads a claim, so it is a permission, whose errors reject the row. Inside it, only the errors of filters with a parameter counted. And the subquery didn't know of the other permissions in its outer clause.

## Fix

`SubqueryFilters` has a filter's error count if other permissions have allowed both its own rows and the outer ones. It adds a marked copy of the filter, because no index answers a marked one.
Both then fail, so a marked error now goes before an unmarked one.

To count every error would have told a price. In `EXISTS { (:User {id: $auth.sub})-[g:GRANT]->(l) WHERE date(g.until) > date() }`, a malformed grant hides its load, and the error would come only if that load passed the caller's filter.
So if a subquery names the user or reads a further claim, its conditions on the way from the user stay part of the permission, and so do its tests of a plain fact.

## Test

`FailingPermissionTest.soDoesOneInASubqueryWithAClaim`, and four more cases of the errors that must not count.

## Cost

A query that lost such rows now gives `query_failed`. Such a filter runs twice for each row that it accepts.

## What is left

An error in a column of the subquery, or in a value that its count is compared with, still rejects the row, since only a condition can be marked. `tenants/filter-in-exists-fails-in-silence.js` among the known issues shows that.
In a subquery that may be a permission, so does a filter with a parameter, if the outer row's permission is in the same clause and no hop leads to that row. The caller could make it fail at will.
