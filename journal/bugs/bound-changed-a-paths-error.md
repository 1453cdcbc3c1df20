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

That left one difference. Where only the ends of an unbounded chain matter, only the shortest path between them is matched. Its row is right whatever a test on another path would give.
To notice that one's error, the node would have to decide whether any path leads through a given edge, which is NP-hard.

## An attempt that we undid
For 0.9.2 the checker gave a bounded chain the same search, if only its ends mattered and a step could fail (`0a5b383f`). Both spellings then agreed. But `e.open` can fail, so that caught everyday queries.
A tester, a model, found that a watched `NOT EXISTS` over `*1..3` took 22 times the memory. A short chain before another hop of its type ran one search for every edge of the graph, and got `too_expensive` on 20,000 depots. That is worse than the bug.

## The searched form
The search has no error that the listing lacks, and where the listing has none, both give the same rows. So a query is listed as before, and only one that fails is checked again with its short chains searched. The outcome of that form counts.

- A view or a read starts over in the searched form before it publishes the error, and stays there. If that form passes a limit in a later advance, the view lists again, as a read would. If the listing fails and the search passes a limit at the same revision, the outcome is `too_expensive`.
- The leader runs the commit once more, with each of its queries in the searched form. Running only the clause again would have missed a subquery in a written value, and the indexes that a plan needs before the first write.

The second check starts from the text, so permissions and policies enter that form as they enter the one with no bound. Rewriting the planner's tree instead would have let a view and a commit disagree on which chains are searched.
We did not let a failing path ask an `EXISTS` with the searched form. A view would keep something for that subquery for every path, and the rules that end a walk early would no longer see their condition.

Two corners remained in 0.9.2.
A query whose text reads a claim has no searched form, so an error on a longer path of its bounded chain still fails it, or rejects a row inside a permission.
Of two chains in one `MATCH` that could share an edge, only one can be searched. That is the one with no bound, or else the first that tests its steps.

## Two mistakes in its first version
A tester of joins, a model, made a group differ from a read at the same revision in two ways. Neither was released.

A permission turns an error into a rejected row, so there the two forms give different rows though neither fails. A group whose column had failed once stayed in the searched form, and kept rows that a read hid.
Now a query whose text reads a claim has no searched form. Leaving only the chains inside permissions listed would keep more of the fix. But the checker finds permissions after it has given chains their searches, and we could not show that it finds the same ones in both forms.
Declared policies are added after that step, so their own chains are listed in both forms.

A view whose search had once passed a limit never searched again, and showed errors that a read lacked. Searching again at every advance would spend a whole limit on work for each commit, for as long as the error lasts.
So that view now ends with `too_expensive`, as a statement does. The node also gets to build a missing index for it first.

## An error in a column ended groups
The same tester then set a column's divisor to 0 for one revision. No step failed, yet every view turned to the search. Sixty groups took five times the memory, and a group with a chain before a hop of its type ended with `too_expensive`. Release 0.9.1 shows the error and goes on. This was not released either.

Now the searched form is used only if the least error's stage is no later than that of the last chain that it searches. A later error shows that no step has failed, so both forms have the same outcome, and a view that is still in the searched form agrees with a read. The oracle still searches after any error, and so checks that claim.
Asking whether a step's test can fail at all would not have helped, since `r.open` and `10 / r.km > 1` both can.

An error in the chain's own `MATCH` or before it still starts a search, since a step's error may hide behind it.

## After 0.9.2
A search that passes a limit [no longer ends its group](brief-error-of-a-step-ended-a-group.md). A searched form for queries that read a claim [was undone](bound-changed-a-permission.md).

No rule for two bounded chains can close the other corner. On the script's graph, the query fails if only the first chain is unbounded, and gives a row if only the second is. With two bounds it must differ from one of those, so searching the second chain too would only move the difference.
Nor can the unbounded spellings treat both chains alike by searching each for every path of the other, since the paths of an unbounded chain can't be listed.
One rule would suit all three spellings: an error counts only for a match in which each chain is the shortest that avoids the other. It needs a search whose error waits for a second search, and it changes queries with no bound. We have not built it.

## Two chains: a refusal
Only a chain whose tests can fail is searched now, so it no longer matters which of two is written first. If such a chain could share an edge with another that is searched, the query is refused in all its spellings.
Refusing only when a step fails would have kept more queries working. But the spelling with no bound never meets the error on the longer path, so the spellings would still have differed.
At first that also refused `r.kind IN ['a', 'b']`, `coalesce(r.closed, false) = false`, `type(r)` and `datetime()`, which can't fail. A tester, a model, found those by running random queries beside 0.9.3.
`ListedPathsTest.twoChainsThatCouldShareAnEdgeAreRefusedIfBothCanFail` and `ofTwoChainsTheOneThatCanFailIsSearched` check it.

## Test
In `ListedPathsTest`, `aBoundThatNoPathReachesChangesNoError` and the seven tests after it. `SearchInCommitTest.aBoundChangesNoErrorWhereOnlyTheEndsMatter` has guards and statements.

## Cost
A query that doesn't fail has the plan that it had. One with such a chain that fails in the chain's `MATCH` or before it runs twice. Its view then keeps the search's memory, and shares no part with other views, until it is closed.
A failing query whose searched form is too costly gets `too_expensive` in the place of its error, which ends its group, as the spelling with no bound does. We saw that for a chain before another hop of its type, on 20,000 depots.

With the first version, we ran 275 bounded queries on real nodes beside release 0.9.1, each as a read, a group, two guards and a statement. 257 had the same outcomes, 17 gave rows where that release failed, and one was that statement.
