# A filter ran before a further permission

## Who found it

A model. It was a caveat in the manual.

## How it showed

A claim joined loads to the user, and `WITH l WHERE NOT EXISTS { (l)<-[:SEALS]-() }` hid some. The caller's filter divided by zero exactly if it had guessed a sealed load's price.

## Cause

A subquery that read no claim was taken for a costly filter. And a row counted as allowed from its first permission on, even if a later clause tested a claim.

## Fix

Within one clause, a subquery with no parameter goes before the caller's filters, though its errors still count.
A filter or a column still runs before a permission in a later clause, since clauses take effect in their order. So `TellingErrors` objects to the text, and `define` refuses it to consoles, if both of these hold:

- A parameter can cause an error that depends on a row's values, or that comes only if the row has passed another test with a parameter.
- A later clause may hide that row. It tests a claim or the user on it, or only asks about the user. The last section says when a subquery counts.

No clause after a write counts, since the write has already taken its rows. Our first rule lacked that, and refused a statement that takes an item out of a cart and then deletes the empty cart.

The same goes for an alternative of a permission that a parameter can make fail, such as `l.code = toLower($code)`, behind or beside a filter that can't stand back.
A bound that the caller gives, such as `l.price * $rate > 1`, lets any row pass, so an `OR` with one hides nothing.

A `none` guard told the same through a malformed claim in the later clause. Such claims are now tested before the whole query.

Work still tells, and so does an error that a hidden row's own values cause, as in `l.price / l.km`. To refuse those would refuse every filter before a later subquery, and most of those subqueries hide nothing.
`testing/known-issues/tenants/own-error-tells-of-a-row-hidden-later.js` shows that.

## Test

`TenantsTest.aWrittenPermissionHidesValuesAsAPolicyDoes`, the cases of `ObjectionTest` on later clauses, and `FailingPermissionTest.aGuardThatWantsNoRowRefusesWhateverTheBound`.
`testing/known-issues/tenants/filter-runs-before-a-further-subquery.js` and `testing/known-issues/tenants/later-permission-in-another-spelling-tells-a-price.js` show two forms that are left.

## Cost

The subquery runs for each of the user's rows that its flags accept, which partly undoes [an earlier choice](auth-subquery-runs-before-filter.md).
Consoles get `forbidden` for a stored definition of a refused form, even if its later clause was never meant to hide anything.

## A failed attempt: moving filters across clauses

A pass of the checker, `LaterPermissions`, moved the caller's filters into a later clause that had a further permission, and put such a permission before the columns of its `WITH`.
A tester, a model, found three faults that were worse than the leak, so we took the pass out before any release had it.

- It lost data. The pass added a clause, but a statement's writes keep their places by the number of clauses before them. In `WITH l, l.price / l.km AS rate WHERE NOT (l)<-[:SEALS]-() AND rate < 2 DETACH DELETE l RETURN count(*)`, the write ran before `rate < 2`, and deleted all of the tenant's unsealed loads. The tests of that step had no write.
- It gave false errors. Once `l.km > $least` had moved, it no longer protected a later division by `l.km`. The pass assumed that a condition with a claim never fails the query, but the errors of a filter inside one count.
- It got plain reads refused. A claim on another vertex passed for a further permission, so a filter that picked one of 20,000 loads waited for a whole join.

`ClauseOrderTest` shows the first two, and the seven cases that we ran with the pass failed. The nine test cases that demanded the moving went with the pass.

Three of the tester's finds had other causes. [A filter waited for a join](filter-waits-for-a-whole-join.md), and [a `none` guard failed for a rejected row](none-guard-fails-for-a-rejected-row.md).
And the errors that [now count inside a permission](filter-beside-a-claim-fails-in-silence.md) told a value which a further permission hid. The refusal above covers those.

## What a second tester found

A model found failing alternatives in other spellings, such as a `CASE`, and loops that stop by a row's value before they come to a bad element. The check now starts from the tests whose errors count, and knows such loops.
It also refused three forms that tell nothing: a filter that is itself an alternative, a permission that the caller can switch off, and `other <> user`.
It still misses a permission on a vertex that a later clause finds, and one that is spelled with `OPTIONAL MATCH` or a count.

That rule still refused 21 of the tester's 64 everyday texts, mostly for a later `NOT (l)-[:ON]->()`, which is far more often a filter than a permission.
So a subquery that reads neither a claim nor the user now counts only after an error inside a permission, which 0.9.1 did not have. The first form of this bug is therefore a known issue again.

Two fixes had gone too far. An `OR` with a comparison of any two rows passed for a permission, and `$tag IN l.tags` for a test that the caller can make fail. A filter then no longer protected either.
`FailingPermissionTest.aFilterProtectsATestThatIsNoWayInForTheCaller` has both.

## How it ended

[The inference of permissions was deleted](../deleting-the-inference.md), and with it what was left of this bug. A console now needs a policy, and `ClaimErrorsTest.aHiddenRowCausesNoErrorWhateverTheBound` has these forms under one.
