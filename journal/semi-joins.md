# A subquery or a search starts from its narrower side

## The problem

`MATCH (a:Animal) WHERE EXISTS { (a)<-[:TREATS]-(:Vet {id: $me}) }` ran its subquery for each of 100,000 animals, and held 19 MB for 20 rows. Only a permission could be
turned round, by a special case. A search between two sets of 400 vertices ran for each pair, and held 155 MB.

## What was built

Turning `EXISTS` into a join and a `DISTINCT` in the query's tree would fix the side for good, and the right side depends on the graph. So it is one more move, `Candidates`,
which competes with seeks and hops. It is a union of patterns that finds every vertex for which the condition is true or fails. A pattern that fails counts as a match,
and the condition is then tested again, so errors stay as they were. One error is lost: `IN` a subquery's list no longer fails for the list's size, since the list is never built.

A literal is a parameter, so the plan can't know that `COUNT { } > $0` needs a row. It has a second pattern, which scans the label only if `0 > $0`. The same serves `$all OR EXISTS { }`.

Under a permission, a condition is turned round only if it would have been the first to see the vertex, and each of its subqueries starts from the claims.
If a caller's parameter steers it, it must be the whole permission.

A search was always guessed at 1,000 visits, so a hop to 400 targets looked cheaper. The planner now tries 16 searches on the graph. It steps back from random ends first, or it would never meet a tree's root.

| Case | Before | After |
| --- | --- | --- |
| the animals, as the node counts | 19 MB | 4 KB, 130 steps to open |
| the same form on 10,000 vertices, in real heap and CPU time | 1,576 KB, 13.9 ms | 15 KB, 0.2 ms |
| the two sets, as the node counts | 155 MB | 687 KB |

## Wrong guesses

- **Counting visits is enough.** A ranking of a label stops early when its `EXISTS` accepts most vertices, and a test that had passed ran out of memory. A ranking now takes candidates only if they are
  fewer than about √(50 × the label).
- **It is enough in a pattern with an id.** In the help desk, the queues that an agent may see were paired with the agent's tickets, and a saved search started at a common tag and lost its
  ranking's cut-off. Heap rose by 40 to 70%. Such a pattern is now turned round only if that looks eight times cheaper, and under a ranking only for 50 candidates. Those members take the same memory as with the move switched off.
- **The control room's `load_board` starts from the wrong side.** Nine of its ten advances change nothing, since most loads at a depot are another carrier's. Forced to start from the carrier, it held 2.7 MB
  a view in place of 28 KB. The planner rightly leaves it alone, and the waste remains. It needs a watch on the pair of depot and carrier.
