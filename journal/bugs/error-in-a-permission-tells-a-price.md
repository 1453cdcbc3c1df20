# An error inside a permission told a price

## Who found it

A tester of written permissions, a model. Release 0.9.2 brought it in, when it [let the errors of filters count](filter-beside-a-claim-fails-in-silence.md) inside a permission.

## How it showed

- `(l.owner = $auth.sub OR 'public' IN l.tags) AND l.price > $least` failed for a colleague's load whose `tags` was a text, exactly if that load passed the filter.
- `l.price > u.least AND (l.owner = $auth.sub OR l.code = toLower($code))` failed for a code that was no text, exactly if a hidden load passed the bound that the caller had stored. So did a `CASE` on the user's vertex beside any filter.

## Cause

Every alternative but a flag was taken for a filter. And only the filters with a parameter stood back for a permission that had failed, and only for an `OR` or a test of a claim.

## Fix

An alternative of a claim that only states a fact about the row is part of the permission, as a flag is. It has no parameter, no bound and no arithmetic. Its error hides the row, as it did in 0.9.1 and as it does under a policy.

`ParameterGates` computes the parts of such a permission that read only parameters before the whole query, if there is a filter that doesn't stand back. It keeps the tests that read no row, so `$n = 0 OR l.km > 1 / $n` doesn't fail.
It adds two clauses, and moves the places of a statement's writes by as many.

These were weighed and not built:

- To let every error of a row's own values hide that row. `l.owner = $auth.sub OR l.price / l.km > 1` would lose rows in silence again.
- To have more filters stand back. A join such as `l.ref = t.ref` beside `l.owner = $auth.sub OR l.kind IN $kinds` would lose its index, and one malformed row would fail all of a tenant's queries.
- To have `define` refuse these forms. They are everyday queries that 0.9.0 served.
- To put the gate just before its clause. Its error would tell whether any row had passed the earlier clauses.

## Test

In `FailingPermissionTest`: `aParameterThatFailsInAPermissionFailsTheQueryWhateverTheRows` and the two tests after it, and two more cases of the errors that must not count.

## Cost

A row for which such a fact fails goes missing, where 0.9.2 gave `query_failed`. A malformed parameter of such a permission fails the query even if no row comes to it.

## What was left

Nothing in the text says whether `size(l.tags) > 0` beside a claim is a filter or a permission, so its error either tells of a hidden row or drops a visible one. We keep the error.
An error that takes both a parameter and a row, as in `l.salt + $code`, can't be computed early. `tenants/own-error-in-one-clause-tells-a-price.js` and `tenants/stored-filter-beside-a-failing-code-tells-a-price.js` among the known issues show these two.

## How it ended

[The inference of permissions was deleted](../deleting-the-inference.md), and with it what was left of this bug. A console now needs a policy, and `ClaimErrorsTest.aHiddenRowCausesNoErrorWhateverTheBound` has these forms under one.
