# Testing the engine of registers, chains and bursts

## The question

The live engine got tagged registers, flat tables, chains of hops and bursts in one day. A fresh read shares most of that code, so
agreement between a view and a read no longer proves much. A tester who wrote none of it looked for wrong rows and for lost ground against 0.7.0.

## What was run

All of it ran on real nodes, on a loaded machine.

| What | Result |
| --- | --- |
| Random views of to-one hops, with values at the edges of each tag and record. A 0.7.0 node took the same commits, and its reads were the judge of pushes and of `first` | about 150,000 comparisons in the clean runs. One other run met the wrong `max()` below |
| The same with up to 150 groups a shape, half of them sharing views, so that commits made bursts | no difference |
| The earlier random rigs: rankings, subqueries, indexes, the clock, searches, and three voters with kills and resumes | the wrong `max()` again, and the query that groups by an edge |
| 19 large aggregates and subqueries over 200,000 vertices, on both versions | the same rows wherever both answered. None is newly refused, and five that 0.7.0 refused are now read. A `LIMIT 1` or a `COLLECT` for each of 80,000 rows took 19 to 21 MB against 13, in one noisy reading |
| The CPU and the sieves that 200 to 300 views of one shape cost, on both versions | the two costs below |

## What was found

| Find | How |
| --- | --- |
| [A watched `max()` was wrong](bugs/watched-maximum-sorted-backwards.md) | reading two changes that were each right alone |
| [A query that groups by an edge failed](bugs/edge-as-key-ends-in-internal.md) | a random query |
| [A far write was tested for every view](bugs/far-writes-test-every-view.md) | reading. Chains behind rankings brought it back within minutes, by another path |
| [A range read all of a hub](bugs/range-reads-all-of-a-hub.md) | reading |

Both costs have one root. A chain trades the rows that it would keep for a walk at each change, and the planner can't know how few of
the walked elements one view wants. So the view now measures that itself, and breaks its chain.

## Wrong guesses

Reading found nothing wrong in these, and no run contradicted that: a region's quiet aspects meeting a walked-back event with the same
property name; a deleted and remade vertex in a merged batch; a frozen result sharing a leaf with a tree that is edited in place; a
thread's sum leaking between groups; `first` of a group that is late while a shared view moves twice.

## Tests that the redesign changed

One is looser. `WorkTest` lets a view that has been churned hold up to 7 bytes more than a fresh one, where it wanted equality, since a
column stays as wide as it once was. `RowTreeTest` now bounds an edit by the bytes that it copies, and no longer by its comparisons. The others are as strict as before.

## Not tried

Names with permissions under chains, views that pause for the slow lane on a large graph, and a chain whose source grows large after its first evaluation.
