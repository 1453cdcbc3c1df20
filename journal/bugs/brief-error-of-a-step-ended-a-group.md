# A brief error of a chain's step ended a group

## Who found it
A tester of joins, a model. Release 0.9.2 has the bug, and 0.9.1 does not.

## How it showed
One edge had 0 km for one revision, under `-[r*1..3 WHERE 10 / r.km > 1]->(z)-[:ROUTE]->(y)` on 60,000 edges. The group ended with `too_expensive`.

## Cause
A query that fails turns to its [searched form](bound-changed-a-paths-error.md), to learn whether the error is on a shortest path. That form can cost far more than the listing, and its refusal ended the view.

## Fix
If the search passes a limit, the view or read lists again and gives the listing's error as `query_failed`. The message adds that the search was too expensive.
The view searches again once that error has changed or gone, and not at every advance, since each try may take a whole limit's work. A node still gets to build a missing index for the search first.

We considered cheaper exact forms, such as a search for each path that fails. Each can cost more than the listing on some graph, so each would still end some groups.

## Test
`ListedPathsTest.aSearchThatPassesALimitLeavesTheErrorUntilItIsMended` replaced a test that expected the end. `aViewWhoseSearchOutgrowsALimitListsAgainUntilItFailsAgain` shows that a later error is searched again.

## Cost
The group is late while it tries the search. While one error lasts, a view doesn't notice that the search has become affordable, so a new read may then give rows. Its message says that a limit is the reason.
A statement still gets `too_expensive`, and is refused either way.

## A budget for the search
The tester of this fix, a model, had 20 groups fail at once. Their searches filled the node's memory before any reached its limit on work, so groups were over 30 s late or ended, as on 0.9.2.

An advance in the searched form may now take 65,536 steps, or 8 to 16 times the listing's work, and then gives way to the listing and its error.
A view's measure of its listing may be old, or leave out the parts that it shares, while a read's is fresh. So the view tries again if the listing that follows a failed search earns a greater budget.
My first version did so for any difference, and every failure cost two searches (131,758 steps in the test). The budget is now a power of two.
A search that lacks an index keeps the general limit until the node has built it, since its scans are not its own work.

`ListedPathsTest.aSearchTakesWorkInProportionToTheListing` and `aViewThatHasGrownSinceItOpenedSearchesAsFarAsARead` check both halves.
The price is that a query whose search is dear now shows the error, with its doubt, where a search of millions of steps might have given rows.

## What the budget left open
A tester, a model, showed that a group and a read can differ near the budget, and that a group keeps its error after the search has become cheap. That was so at the general limit too, but now takes only some thousands of edges.
The cause is the searched plan of a chain that must avoid another hop: it starts from all of that hop's edges, which the listing neither reads nor watches.
A second, searched copy of the chain with no such test, whose failing steps count as passed, would let the plan start from the chain's own end. The view could then search again whenever its listing changes. We [removed the cause and the budget](group-kept-the-error-of-a-costly-search.md) in another way.
