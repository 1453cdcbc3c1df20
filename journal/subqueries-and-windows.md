# Doing once what is the same for many rows

## The problem

Four workloads were written by someone who had not seen the engine. `scripts/cliffs` ranked their members at 1M edges and 2,000 consoles. Two workloads were sound. The other two had three cliffs.

- Rights that are inherited, `EXISTS { (d)-->()-[:CHILD_OF*0..6]->()<--()<-[:MEMBER_OF*0..3]-(me) }`, walked the user's grants for each document, and ran a search for each pair of folder and grant.
- A top three of a hub in a `CALL` was kept by every view.
- A list that was both counted and unwound was carried on each of its own rows.

A graph has about 500 edges for each console, so a view's own data can't be large. A cliff is a product of two sides, or a hub that is walked in private. We looked for more of those by writing queries and reading their plans.

## Options for the subquery

| Option | Verdict |
| --- | --- |
| The user's grants as a list, and `IN` | not built. Each change to the list would redo every row |
| The grants as a shared part | not built. A plan has one part, and few views have the same user |
| Walk down from the grants | not built. It is cheap for most users, and has no bound for one who may see everything |
| Test only the rows that can reach the page | not built here. The two worst members rank by a count, with many ties |
| A rule of the rewriter | not built. It would hide the subquery from the move that starts inside it, and it doesn't know how many rows come |
| **The planner cuts the pattern at a vertex, and joins one side by hash** | built, as `Approach`. The join is the old one, whose scopes the inner rows now find by key |
| **Plain hops in place of a short search up a tree** | built |

## What each change gains

These are single runs on a busy machine, where times vary twofold. Memory is as the node counts it, and repeats. The first column is from before views were packed more tightly, which gave other members 5 to 25%.

| KB a view | Before | Cut and joined | And plain hops |
| --- | ---: | ---: | ---: |
| a search by tags | 2,400 | 490 | 129 |
| trending | 495 | 128 | 54 |
| recent | 280 | 63 | 21 |
| starred | 83 | 20 | 11 |

| Change | Case | Before | After |
| --- | --- | ---: | ---: |
| a hub's subquery is shared | the top three | 12.5 advances and 82 µs a commit | 0.05 and 4 |
| a counted list is not built | a mix of courses | 2,400 KB a view | 21 |
| a match that is the same for all rows goes first | the control room's billing | 9.5 MiB | 5.5 |
| a ranking drops rows despite a time window | 5 of 10,000 posts | 262 KB | under 50 |
| the same despite a list for each row | the same | 591 KB | under 50 |
| a moved bound walks the difference | a count after a marker | over 2,000 steps a commit | 628, with the hub's copy |

Three more were checked only by plans and small tests. A wide hop passes over what is before its time window. A subquery that reads nothing of its row is shared.
So is a `count(DISTINCT)` or a median of each hub, for as long as no two of a view's hubs fall in one group.

A ranking may drop a row only if that hides no error. An error that every row has alike can't be hidden, since the ranking then starves and takes in all rows. A value that is too large can, and whether a view
meets it depends on its past. So under such a ranking it ends the view as too expensive, and is no result.

## At full size

One voter on 6 cores had 20M edges, 10,000 consoles and 30,000 commits a second. No console was refused, and no push was wrong. These are single runs, of a build that had other changes too.

| Workload | Freshness in ms, p50 and p99 | Hot commit, ms | GiB |
| --- | ---: | ---: | ---: |
| documents, cut and joined | 730 and 1,283 | 1,448 | 8.6 |
| documents, with plain hops too | 5.7 and 37 | 349 | 6.2 |
| school | 9.4 and 153 | 1,226 | 5.2 |
| portfolios | 2.9 and 13 | 250 | 5.6 |
| on call | 3.4 and 15 | 171 | 3.6 |
| help desk | 13.5 and 58 | 58 | 5.0 |

An earlier run of the school shared the machine with a whole test suite, and fell 5 s behind. The arena needed none of this, and gave 4 and 17 ms before it.

## Wrong guesses, and what is left

- We took the hash join to be the whole cure. Searches were most of what was left, at about 2.5 KB for five folders.
- The marker's steps were mostly a charge for leaving the coordinator, which it paid twice. It now stays there if the hub's copy is ready. A vertex with under 1,024 edges is still walked whole, once.
- A chain of 0 to 3 edges was guessed to give as many rows as one of exactly 3.
- Fences on hops showed [a wrong answer](bugs/fence-forgotten.md) that seeks already had.
- A ranking with `LIMIT 0` was full with no rows, so it never starved, and could hide an error that all rows have. It now needs one row.
- The help desk's permissions are now joined by hash too, and gain nothing, since few queues come to them.
- These are still private: a part that reads the clock, a second hub in one query, and `(me)-[:IN]->(hub)<-[:IN]-(other)`, which must leave out the view's own edge.
- A `sum()` or arithmetic for each row still makes a page keep all its rows. `Split` and `KeyedSplit` are still two.
