# A filter ran before a further permission

## Who found it

A model. It was a caveat in the manual.

## How it showed

A claim joined loads to the user, and `WITH l WHERE NOT EXISTS { (l)<-[:SEALS]-() }` hid some. The caller's filter divided by zero exactly if it had guessed a sealed load's price.

## Cause

A subquery that read no claim was taken for a costly filter. And a row counted as allowed from its first permission on, even if a later clause tested a claim.

## Fix

A subquery with no parameter goes before the caller's filters, though its errors still count. `LaterPermissions` moves those filters into a later clause that has such a subquery or a claim.

A filter can't pass a total or a `LIMIT` without changing the rows, nor an expression that may fail for a row which it rejects. To refuse those forms would refuse many queries whose subquery hides nothing, so they remain a known issue.

## Test

`TenantsTest.aWrittenPermissionHidesValuesAsAPolicyDoes`.

## Cost

The subquery runs for each of the user's rows that its flags accept, which partly undoes [an earlier choice](auth-subquery-runs-before-filter.md). A filter that has moved fails only for rows that its new clause accepts.

## Columns and chains

A column was still computed before the `WHERE` of its own `WITH`. A further permission there now goes before the columns, if it needs none of them and can't fail the query.
A tester, a model, also found that a filter did not move into a clause with a chain of no bound. Now only a search that chooses paths stops it.
`FailingPermissionTest.anErrorDoesNotCountForARowThatAFurtherPermissionHides` shows both.
