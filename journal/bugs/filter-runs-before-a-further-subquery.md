# A filter ran before a further permission

## Who found it

A model. It was a caveat in the manual.

## How it showed

A claim joined loads to the user, and `WITH l WHERE NOT EXISTS { (l)<-[:SEALS]-() }` hid some. The caller's filter divided by zero exactly if it had guessed a sealed load's price.

## Cause

A subquery that read no claim was taken for a costly filter. And a row counted as allowed from its first permission on, even if a later clause tested a claim.

## Fix

Within one clause, a subquery with no parameter goes before the caller's filters, though its errors still count.
A filter or a column still runs before a permission in a later clause. That remains a known issue, which `testing/known-issues/tenants/filter-runs-before-a-further-subquery.js` shows.
To refuse that form would refuse many queries whose subquery hides nothing.

## Test

`TenantsTest.aWrittenPermissionHidesValuesAsAPolicyDoes`.

## Cost

The subquery runs for each of the user's rows that its flags accept, which partly undoes [an earlier choice](auth-subquery-runs-before-filter.md).

## A failed attempt: moving filters across clauses

A pass of the checker, `LaterPermissions`, moved the caller's filters into a later clause that had a further permission, and put such a permission before the columns of its `WITH`.
A tester, a model, found three faults that were worse than the leak, so we took the pass out before any release had it.

- It lost data. The pass added a clause, but a statement's writes keep their places by the number of clauses before them. In `WITH l, l.price / l.km AS rate WHERE NOT (l)<-[:SEALS]-() AND rate < 2 DETACH DELETE l RETURN count(*)`, the write ran before `rate < 2`, and deleted all of the tenant's unsealed loads. The tests of that step had no write.
- It gave false errors. Once `l.km > $least` had moved, it no longer protected a later division by `l.km`. The pass assumed that a condition with a claim never fails the query, but the errors of a filter inside one count.
- It got plain reads refused. A claim on another vertex passed for a further permission, so a filter that picked one of 20,000 loads waited for a whole join.

`ClauseOrderTest` shows the first two, and the seven cases that we ran with the pass failed. The nine test cases that demanded the moving went with the pass.

Three of the tester's finds have other causes, and are known issues. A filter also waits for a join within one clause (`filter-waits-for-a-whole-join.js`).
A `none` guard fails for a row that a filter beside its permission rejects (`none-guard-fails-for-a-rejected-row.js`).
And the errors that [now count inside a permission](filter-beside-a-claim-fails-in-silence.md) can tell a value which a further permission hides (`error-tells-a-price-before-a-further-permission.js`). They did so with the pass too.
