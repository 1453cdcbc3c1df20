# A long list said that it was whole without a row

## Who found it

A tester, a model.

## How it showed

One of 100 rows lacked the property that sorted the list. The list ended with 99 rows, `hasMore` false and no error.

## Cause

Such a row compares with no page's end, so only a member with no ends can see it.

## Fix

A list also watches its start uncut, with a limit that doubles as it grows. It shows no row past those, and gives an error if they differ from its pages.
A first fix did this only near the end of a list of under 10,000 rows. A row that belonged within the rows shown was then missed until the end.
Making the head grow instead was tried, but the head is also the first page of a list that starts again, which then went stale.

If a node refuses the uncut rows, the client turns `($after IS NULL OR test)` into a search for a row whose test is null for some end. Only such rows pay for costly columns. The client checks the key of what it finds, so a wrong rewrite can't fail a good list.
Testing 110,000 rows against 100 ends proved too expensive in turn, so the list then tests them against one. That finds every fault in the first column.

That leaves a list that is refused uncut and can't be rewritten, above all a named one. No choice of parameters helps there. A null first column compares with no end, so only a member with no ends shows that row, and it sorts last, so that member has all rows.
Refusing such a list at its end would break good ones that 0.9.0 read. The node could do the rewrite, but that needs a new kind of member in the protocol.

We built that in a8d1b5f0, and undid it. A member gave its ends in a parameter, and the checker added a condition beside those that read `$after`.
Its tester, a model, found that it was worse than the bug. Ends of the wrong type made that condition fail just for the rows between two keys, hidden ones too, and 21 reads told another team's price.
It also missed a cut inside `OPTIONAL MATCH` or a subquery, which the client's rewrite covers. A condition that can't fail, added in subqueries too, might work, and has not been tried.

The last fix is a comparison that has an answer for any two values: `sortsAfter(a, b)`, in the order of `ORDER BY`. Every key then lies in one page, and nothing can fail, so no error tells of a hidden row.
It gives the planner a bound on the key's first column, as `>` does, but the range runs on through the other types to null. Such a list needs no uncut rows.
A list in the old spelling now fails if it can't be checked. The test against one end was dropped, since it missed a null in a later column.

The client can't read a named query, so it probes it with ends that enclose every key in the total order and none under `>`. We first planned one low end, `[{}]`.
A tie-break that is written by hand, with `sortsAfter` on `$after[0]` and `>` on the rest, would pass that. It fails with `[]`, whose first element is null, but `key > []` is true. So both must give a row.
Each probe has a null end, so in the old spelling the index range is empty.

## Test

"a list whose last key is null" and "a list shows no row past one whose key is null" in `clients/js/test/pages.test.js`. `pages-on-a-node.js` has costly lists in five spellings. `TieBreakTest` checks the work, and the random queries of `TermQueries` the rows.

## Cost

In the old spelling, a list of more than one page is kept two or three times, and sent up to five times as it is read. A costly list is stale while a node tries its uncut rows.
