# Bounded paths: read each part where it is found

## The problem

`MATCH p = (:Hut {id: $h})-[:TRAIL*1..3]-() WHERE all(t IN relationships(p) WHERE t.dry) RETURN count(*)` walked every path, built it with the ids of
its edges and vertices, and kept it in a `Track` step that watched what the condition had read. A profile put that at 69% of all view memory on one workload.
A named path was built even if only `length(p)` wanted it, because building it counted as something that could fail.

## Options

| Option | Outcome |
| --- | --- |
| Rewrite the chain as a `UNION` of fixed lengths | Not built. The lengths would no longer share their first hops. |
| Carry a running value from hop to hop | Not built. A walk from the right end can't do that, since `reduce()` and the errors of `all()` go from left to right, and a sum of floats depends on its order. |
| Compile a loop's body once for each place in the path, and loop over the places | Chosen. Each hop then reads, derives and sieves its own element as a plain hop does. It works from either end, in later clauses, and through `tail()`, slices and `last()`. |

A path that ends early goes round the later hops, so their slots are made null on its way out (`Blanks`).
A plan copies at most 20,000 nodes of expressions, and past that it builds the path as before.

## Stopping a walk early

We first took `r.open` for a test that can't fail. It fails where `open` holds a number, and `all()` stops at its first error or its first false, whichever is further left.
So there are two cases. A test that can't fail goes into each lookup, from either end. One that can stops a walk only from the left, once the steps so far make the loop
false. A null can't stop it, since a later step may still fail the query. The order of moves therefore leans to the left end.

Under a permission, the hops read nothing unless the chain starts at an accepted vertex and only one condition on the chain is left.

## Measured

There are 10,000 huts with 6 trails each, and 60 views. Heap is taken after a full collection, and includes about 13 KB a view of the test's own watch index. Opening is one thread's CPU time.
These are single runs on a busy machine. "After" also has the new lookups and registers, whose share the row of plain hops shows.

| Query | Before | After |
| --- | --- | --- |
| the query above | 945 KB, 5.1 ms | 20 KB, 1.7 ms |
| three plain hops with the same test | 28 KB, 0.5 ms | 20 KB, 0.8 ms |
| the ten shortest by a `reduce()` of `km` | 1,356 KB, 6.7 ms | 27 KB, 1.7 ms |

With this change alone, the control room's `relay_options` went from 64.8 to 10.6 MiB for 599 consoles, and its first evaluations from 1.6 to 1.0 s.
That includes closing the last hop on a known end. Its upkeep stayed at 12 to 13 µs a commit.

## Left undone

- A view that returns the path, or passes it through a limit or an aggregation, still builds it.
- Where only the ends matter, a short chain still keeps a row for each path, to use no edge twice.
- A bound on a sum, such as `reduce(...) <= $most`, stops no walk.

## The exact rules in 0.11.0

A comparison of neighbours, as in `all(i IN range(0, size(r) - 2) WHERE r[i].at < r[i + 1].at)`, stops a walk from the left, except under a policy.

Between two known ends, a chain of four or more edges is walked from both if that looks cheaper. Under `ORDER BY length(p) LIMIT`, or a lone `min(length(p))`, a chain or a search looks for longer
paths only while it has too few rows. That needs a ranking outside any subquery, and nothing that can fail between the match and the ranking. Neither applies under a policy.
The same goes for `CHEAPEST` with `COST r.km`, ranked by `reduce(s = 0, e IN r | s + e.km)`. A view gives that up once any edge of the type has no `km` between 0 and 2,147,483,647.
