# A subquery under an OR was kept twice

## Who found it

The tester of a fix to permissions, a model.

## How it showed

A group with `(l.late AND EXISTS {...}) OR $auth.admin` over 200,000 loads got `too_expensive` for its memory. 0.4.0 served it.

## Cause

The permission was copied out of the `OR`, and the view ran and kept the subquery of each.

## Fix

A copy that would leave out only flags is not made. Otherwise the conditions of a clause share the answer of equal subqueries.

## Test

`CheapPermissionTest.aSubqueryUnderAnOrRunsOnceForARow`.

## Cost

A filter that is no flag still needs a second visit to each row that the permission accepts. Speed was not measured.
