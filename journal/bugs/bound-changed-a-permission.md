# A chain's bound changed the outcome of a query that reads a claim

## Who found it
A tester of joins, a model, and the author of the [searched form](bound-changed-a-paths-error.md), a model too.

## How it showed
A test failed on a detour. Inside a permission's `EXISTS`, `*1..` showed the row and `*1..5` hid it. Outside the permission, `*1..` gave rows and `*1..5` failed.

## Cause
A bounded chain is listed, and meets the errors of all its paths. A search meets only those of the shortest. Such a query had no searched form, since a permission turns an error into a rejected row, and the two forms then differ though neither fails.

## Fix
Where a permission asks whether a chain exists, a step whose test fails is forbidden, with or without a bound (`ForbiddenSteps`). That was already the rule for a step's test that reads a claim.
It holds only under `AND`, `OR` and `EXISTS`, and for clauses that give more rows for more rows. So a row is shown only if the permission holds whatever the failed tests had given, and no failure lifts a ban.
A plain `NOT EXISTS` needs no change, since a path that fails and one that passes both reject its row.

We did not give the bounded chain the search's rule there. An earlier attempt showed that searching always takes 22 times the memory. Searching only after an error can pass a limit, and a limit must not decide which rows a permission shows.

## What was left
A chain elsewhere in a permission, such as under `CASE WHEN`, still goes by its bound. Forbidding a step there could grant a row through the `ELSE`. The same goes for a clause in which the caller can make a permission's filter fail, since its other filters ask whether the permission has failed.
In both cases the bounded chain hides more, and never less. `tenants/bound-changes-a-permission.js` among the known issues shows it.

Outside a permission, the bound still changes the error (`tenants/bound-changes-an-error-beside-a-claim.js`). We gave such queries a searched form in 25f06690, and undid that.
Its tester, a model, set one edge to 0 km under 20 consoles. No two of their views are shared, so each searched up to its limit. All were over 30 s late and 13 groups ended, where 0.9.2 showed the error in 0.1 s.

## Test
`ChainsUnderClaimsTest`, which was seen to fail without the fix. It also checks what must stay hidden.

## Cost
A permission with an unbounded chain now shows a row whose shortest way fails, if another way passes every test. Release 0.9.2 hid that row.
We compared 27 permissions with chains on a grid of 3,600 depots. Work and memory were the same before and after.

## How it ended

[The inference of permissions was deleted](../deleting-the-inference.md), and with it what was left of this bug. `ChainsUnderClaimsTest` has the forms of both scripts.
