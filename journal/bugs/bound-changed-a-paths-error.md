# A bound that no path reached changed a query's error

## Who found it
The author of [unbounded paths](../listing-paths.md), a model.

## How it showed
Over two edges of 0 and 2 km, `(a)-[r*2..5]->(b) WHERE all(e IN r WHERE 2 / e.km > 1)` failed, while `*2..` gave no rows. Where two edges failed, the messages could differ too.
The oracle agreed with both, since it evaluates what the checker makes of the text.

## Cause
A search tests each step by itself, and never takes one that is false or null. A bounded chain ran `all()` over its list in order, and stopped at the first error.

## Fix
The checker turns such a condition into `Quantifier.EACH`, which means what the search does: any step that is rejected rejects the path, and else its least error counts. Hops that are written out mean the same.
The other way round, a search could never stop at a null, since a later step might fail.

One difference is left, and is in the manual. Where only the ends of an unbounded chain matter, only the shortest path between them is matched. Its row is right whatever a test on another path would give.
To notice that one's error, the node would have to decide whether any path leads through a given edge, which is NP-hard.

## An attempt that we undid
For 0.9.2 the checker gave a bounded chain the same search, if only its ends mattered and a step could fail (`0a5b383f`). Both spellings then agreed. But `e.open` can fail, so that caught everyday queries.
A tester, a model, found that a watched `NOT EXISTS` over `*1..3` took 22 times the memory. A short chain before another hop of its type ran one search for every edge of the graph, and got `too_expensive` on 20,000 depots. That is worse than the bug.

What is left to try is to list the paths as now, and to turn to the searched form only once the listing has failed. The search has no error that the listing lacks, so a query that doesn't fail would cost nothing.
Views, statements and guards would each need that second plan.
It might need no second plan: a listed path that fails could ask an `EXISTS` with the searched form between its two ends. That is cheap only if a view keeps nothing for the subquery until a path fails. Nobody has built either.

## Test
`ListedPathsTest.aBoundThatNoPathReachesChangesNoError`.
