# A permission that didn't name the row came after the row was read

## Who found it

The tester of the core, a model.

## How it showed

With `MATCH (l)<-[:OWNS]-(c) MATCH (:User {id: $auth.sub})-[:WORKS_FOR]->(c)`, a console worked out another tenant's price in 20 reads, and that tenant's long note ended the console's group.

## Cause

A view's lookup reads and computes all that later clauses want of its vertex. A permission stopped that only for the variables which it named.

## Fix

Before any clause that checks a permission, every vertex and edge that no earlier pattern has tied to the claims becomes a plain value. A later visit reads it.

## Test

Four more forms in the view module's `TenantsTest`.

## Cost

Such a query keeps one more lookup's state for the rows that the permission accepts, and its `LIMIT` no longer thins the first lookup. Of 600 generated queries on up to 15,000 loads, none was newly refused,
but a read's work grew up to 3 times and a view's memory up to 33 times, to 2 MiB. So over a far larger label, a query that 0.5.0 served may be refused. Commits don't change. Speed was not measured.

## How it ended

[The inference of permissions was deleted](../deleting-the-inference.md), and with it what was left of this bug. A console now needs a policy, and `ClaimErrorsTest.aHiddenRowCausesNoErrorWhateverTheBound` has these forms under one.
