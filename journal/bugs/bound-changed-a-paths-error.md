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

## Test
`ListedPathsTest.aBoundThatNoPathReachesChangesNoError`.
