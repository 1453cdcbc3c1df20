# A filter inside an EXISTS with a claim failed in silence

## Who found it

The tester of joins, a model. Releases 0.9.0 and 0.9.1 have it too.

## How it showed

`EXISTS { MATCH (l:Load {carrier: $auth.carrier}) WHERE l.tons > t.tons / t.axles }` divided by zero for one of the tenant's own trucks. A read dropped that truck, and a statement skipped it and committed.

## Cause

The whole `EXISTS` reads a claim, so it is a permission, whose errors reject the row. Inside it, only the errors of filters with a parameter counted. And the subquery didn't know of the other permissions in its outer clause.

## Fix

A subquery whose claims have confined its outer rows already, and whose tests of them can't fail, is a filter as a whole, and all its errors count.
In any other, `SubqueryFilters` has a filter's error count if other permissions have allowed both its own rows and the outer ones. It adds a marked copy of the filter, because no index answers a marked one.
Both then fail, so a marked error now goes before an unmarked one.

To count every error would have told a price. In `EXISTS { (:User {id: $auth.sub})-[g:GRANT]->(l) WHERE date(g.until) > date() }`, a malformed grant hides its load, and the error would come only if that load passed the caller's filter.
So if a subquery names the user or reads a further claim, its conditions on the way from the user stay part of the permission, and so do its tests of a plain fact.

A random comparison of joins with and without claims then found the same silence with no subquery. In `MATCH (t {carrier: $auth.carrier}) MATCH (l {carrier: $auth.carrier}) WHERE 100 / l.km > 0 AND t.tons > $least`, the filter on the loads
passed for a part of the trucks' permission. It no longer does if the same claims confine both.

## Test

`FailingPermissionTest.soDoesOneInASubqueryWithAClaim`, the test after it, and four more cases of the errors that must not count.

## Cost

A query that lost such rows now gives `query_failed`. A filter with a copy runs twice for each row that it accepts.

## What was left

In a subquery that is no filter as a whole, an error in a column, or in a value that its count is compared with, still rejects the row, since only a condition can be marked. `tenants/filter-in-exists-fails-in-silence.js` among the known issues shows that.
In a subquery that may be a permission, so does a filter with a parameter, if the outer row's permission is in the same clause and no hop leads to that row. The caller could make it fail at will.

The filter on one side of a join still fails in silence if the other side has another kind of permission. Its text is then that of a real permission, such as a membership with an expiry. `tenants/filter-on-a-join-fails-in-silence.js` shows that.

No rule on the text can give that join its error and leak nothing. Rename its labels and properties, and it is
`MATCH (:User {id: $auth.sub})-[:WATCHES]->(t) MATCH (m:Membership {carrier: $auth.carrier}) WHERE m.rank < t.rank AND m.credit / m.seats > 1 AND t.price > $least`, where only a paid membership allows `t`.
A false condition masks another's error, so the join has to fail exactly if `t` passes the filter with `$least`. With a membership that has no seats, `t` is hidden, and a caller would find its price by bisection.
To fail whatever `$least` is would refuse joins that are right, and lock out each user with one malformed membership. A policy tells the two apart, because it says which part is the permission.

An attempt marked the columns of a subquery by the rule for its filters, as `CASE WHEN <marked: value IS NULL> THEN null ELSE value END`. That gave the known issue's form its error, in reads, views and commits. It was undone, because it made a safe query tell a price.
A `WITH` computes its columns before its `WHERE`. In `EXISTS { MATCH (k:Load {carrier: $auth.carrier}) WHERE k.price > $least WITH k, t.tons / t.axles AS most WHERE k.owner = $auth.sub AND k.tons > most }`, which `define` accepts,
the caller's own truck with no axles then failed the query exactly if some load passed the filter, a colleague's hidden one too. A right fix has to know that no later clause of the subquery hides its rows.

## How it ended

[The inference of permissions was deleted](../deleting-the-inference.md), and with it what was left of this bug. `ClaimErrorsTest.aFilterBesideAClaimNeverFailsInSilence` has the forms of both scripts.
