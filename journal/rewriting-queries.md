# Rewriting queries

Usual ways to write a query cost up to 600,000 times what another spelling of the same rows did. They came from other systems' bug reports and
from published Cypher. The manual could only tell users which spelling to use.

## Options

| Option | Verdict |
| --- | --- |
| Teach each operator one more form | not built. The forms multiply, and each operator already has several jobs |
| Rewrite in `core/cypher` | not built. The log and the naive evaluator use those trees, so a wrong rule would agree with itself |
| Rewrite once, before the shape | the first plan. Half of the rules lose where groups are small, and one needs to know that a label is only ever first |
| **Normalize by the arguments for the shape, and tune by statistics for each plan** | built |
| A shape for each pattern of null arguments | not built. It misses `size($ids) = 0` and `CASE $by`, and splits shapes for nulls that decide nothing |
| **A rule asks questions about the arguments, and a text's shapes hang in a tree of the answers** | built. A text that asks nothing has one shape |

Errors are results, so an expression is skipped or moved only if `Facts` proves that it cannot fail. Arithmetic on a property always can.
A clause with a permission is left as it is. Even `$x IS NULL OR l.x = $x` only loses its blank form there, since `l.x = $x` could be sought in an index, whose work counts hidden rows.

## What each rule gains by itself

These are the queries of `SpellingsTest`, on 8,000 posts, with all the other rules on. They are counts, so they repeat.

| Rule | Steps to open, without and with | KB | Steps a commit |
| --- | ---: | ---: | ---: |
| `Alternatives` | 8,067 and 70 | 0 and 0 | 0 and 0 |
| `Anchoring` | 9,662 and 39 | 0 and 0 | 0 and 0 |
| `Calls` | 48,143 and 33 | 439 and 0 | 2 and 0 |
| `EarlyConditions` | 8,052 and 39 | 0 and 0 | 0 and 0 |
| `EarlyRanking` | 79,164 and 323 | 658 and 3 | 7 and 3 |
| `Folding` | 8,052 and 39 | 0 and 0 | 0 and 0 |
| `Idioms` | 40,174 and 101 | 1,582 and 0 | 1 and 0 |
| `LateKeys` | 8,048 and 8,056 | 1 and 1 | 508 and 5 |
| `LateTotals` | 5,142 and 5,147 | 2 and 2 | 2,042 and 5 |
| `ListUses` | 55,167 and 8,037 | 1,690 and 0 | 15,512 and 1 |
| `Merging` | 16,079 and 33 | 0 and 0 | 1 and 0 |
| `Rankings`, a lone `max()` | 16,068 and 114 | 1 and 1 | 2 and 3 |
| `Rankings`, a slice of each group | 29,230 and 16,166 | 409 and 6 | 641 and 8 |
| `Rankings`, groups by their newest row | 27,480 and 10,551 | 567 and 29 | 9 and 2 |
| `SeparateCounts` | 404,576 and 4,426 | 91 and 56 | 13 and 1 |
| `Unused` | 23,078 and 16 | 75 and 0 | 4 and 0 |
| `Unwinding` | 47,727 and 8,037 | 1,970 and 0 | 9,775 and 3 |

The seven scripts that started this gave these counts on a running node.

| Form | 0.7.0 | Now |
| --- | ---: | ---: |
| a total before a match | 200,000 steps a commit | 18 |
| `NOT IN` a collected list | 7.9 million steps a commit | 13 |
| `collect()` and then `UNWIND` | 24,000 steps a commit | 26 |
| grouping by a hub's property | 80,000 steps a commit | 6 |
| an optional filter | 50,000 steps to open | 43 |
| `OR` of two properties | 50,000 steps to open | 84 |
| `head(collect())` | 17 MB | 17 KB |

The same kinds on 20,000 posts gave these times of one thread, and this heap after a collection. Each figure is two runs, made in turn on a busy machine.

| Form | Without the rewriter | With it |
| --- | ---: | ---: |
| a total before a match | 1,020 to 1,340 µs a commit | 82 to 120 |
| `collect()` and then `UNWIND` | 107 to 135 µs a commit | 25 to 32 |
| grouping by a hub's property | 400 to 590 µs a commit | 31 to 44 |
| an optional filter | 6.1 to 6.4 ms to open | 1.4 to 1.8 |
| `OR` of two properties | 4.6 ms to open | 1.6 to 1.7 |
| `head(collect())` | 1,330 KB, and 13 to 15 ms to open | 25 KB, and 17 to 21 ms |
| `NOT IN` a short collected list | 1,100 to 1,330 µs a commit, and 20 KB | 33 to 50 µs, and 2,309 KB |

The last is a real trade, and a node has more consoles than memory. So only a list that looks long, or one before a ranking, now becomes a subquery.

On the control room at 1M edges and 2,000 consoles, the views count 115 MiB in place of 160. Nearly all of that is each load's latest event, which fell from 82 to 38 MiB.
The machine was too busy to time it: two pairs of runs gave 272 against 162 µs a commit, and 143 against 201.

## Finding the next cliffs

`scripts/spellings` draws a meaning and up to six spellings of it from one grammar, and compares steps to open, bytes and steps for 32 commits.
It finds only what its grammar can write, and we wrote both the grammar and the rules.

| Round | Seeds | Over 5 times | Median of the worst ratio | What was done next |
| --- | --- | ---: | ---: | --- |
| 1 | 0 to 59 | 26 of 60 | 3.1 | counts of a filtered list, a ranking ahead of its counts, `n[$name]`, `= []`, `any()` of a subquery |
| 2, with five more families | 100 to 189 | 31 of 90 | 1.8 | a lone `min()` or `max()` as a ranking, a list that is unwound beside a total |
| 3 | 1000 to 1099 | 16 of 100 | 1.3 | a short list stays a list, for the memory above |
| 4 | 2000 to 2099 | 29 of 100 | 1.6 | unless a ranking follows |
| 5, with nothing changed after it | 3000 to 3099 | 27 of 100 | 1.6 | |
| the same without the rewriter | 3000 to 3099 | 79 of 100 | 31.4 | |

Some of what is left must stay, because the spellings agree only on that graph.

| Spelling | Why it differs from the cheap one |
| --- | --- |
| `reduce()` over a `collect()`, against `sum()` | floats are rounded at each step, and a null or a string gives another result |
| a pattern in `WHERE`, against the same in `MATCH` | parallel edges give one row there and several here, so the first keeps a set of vertices |
| `ORDER BY -p.at` | it fails on a string in any row |

Others are simply not done: a count beside a slice of a `collect()`, `max()` followed by a match on that value, and a list that is joined to another before it is used.
The worst in round 5, at 26,000 times, is `NOT IN` a list that looks short and is long for one busy user. A rule knows only the typical user, and a view's surprise doesn't reach it.

## What failed, and wrong guesses

- A `head(collect())` was first to be a subquery with a `LIMIT` for each group. Once an aggregation kept only a few rows for its first, that was needless.
  Its script still held 12 MB, because the planner scanned all vertices rather than five buoys: it took every vertex of a scanned label for a typical hub.
- Grouping by a vertex first doubled the memory of a map's crowd count, from 2.2 to 4.1 MiB, since the guess at a group's size ignored the box. Guesses now err low.
- Reading a key late would have switched off the ranking that drops rows before they are grouped. So that rule leaves a ranking by a key alone.
- Dropping a needless `DISTINCT` broke three tests of shared parts, which used one to have something to share.
- The old cut for sharing took the query before it was tuned, and so shared the very list that tuning had removed.
- The random tests found one wrong rule before it was merged: a key such as `a.id` let a branch be copied without its `a`. One fault was then planted in each rule. The tests caught 13 of 15. They caught the one in `Folding` once its generator had a further form. That in `EarlyRanking` had removed a needless check, and another was caught.
- A lone `max()` needed the total order turned round. A faster sort that was merged in the same minutes didn't know that order, and `max()` gave wrong values until the random tests showed it.
- Limits are not pushed into the sides of an `OR`. A sort keeps few rows anyway, and only the outermost lookup can take them from an index.
- `Split` and `KeyedSplit` are still two. A threshold's gate belongs to a shape, and not to a plan, so one cut for both needs that moved first.
- A list that is never built is never too large. That is the one result which a rewrite can change, and for a slice of each group it depends on the plan.

## The exact rules in 0.11.0

The rows, their order and any error stay as they are, except that a list which is no longer built can't be too long.

| You write | The node |
| --- | --- |
| `$x IS NULL OR f.x = $x`, `coalesce($x, f.x)`, `ORDER BY CASE $by ...`, `f[$name]` | takes out what the parameters have decided, and plans what is left |
| a `WHERE` after a `WITH`, several `MATCH`es, a `CALL`, an `OPTIONAL MATCH` that is then tested for null | starts from whichever part is cheapest |
| `g.home = $club OR g.away = $club` | looks each side up by itself |
| `collect()` that is only unwound or counted, or a long one that is searched with `IN` | builds no list |
| `head(collect())`, `last(collect())`, `collect()[..3]` | keeps only the first rows of each group |
| a total beside a page, as in `size(rows), rows[$skip..$skip + 10]` | counts the rows, and ranks them separately |
| `any()`, `all()` or `none()` with a pattern in its list or its test | matches the pattern once for each row, in place of once for each element |
| a ranking with an `EXISTS` that few of its vertices pass | starts from the pattern of the `EXISTS` |
| `(top)<-[:IN*]-(d:Doc)`, while only vertices of one other label have had children | passes only those, and finds the documents by a plain hop |
| `WHERE n.open` or `NOT n.open`, while `open` has only ever held booleans | makes it a comparison, which can't fail. The first other value has the views start over |
| `toLower(n.name)` or `$tag IN n.tags`, while the property has only ever held strings or lists | skips it for the rows that a ranking drops, until the first other value |
| a total, or a hub's property, that is only a grouping key of many rows | attaches it after the rows are grouped |
| several `OPTIONAL MATCH`es with `count(DISTINCT ...)` | counts each by itself |
| counts or lists for each row, and then `ORDER BY` a property with a `LIMIT` | works them out only for the rows near the top |
| `RETURN p {.at, .title} AS page ORDER BY page.at` | ranks by the property, and builds the map only for the rows near the top |
| a filter that needs an earlier `OPTIONAL MATCH` or count to have found something | starts from that pattern |
| a ranking of a `UNION`, or with `me.admin OR EXISTS {...}` | starts each side by itself, and keeps only its best rows |

A clause that a policy protects keeps its pattern. Only the choices that its parameters make, such as blank filters, are taken out.

These forms are cheap as they stand:

| Query | Why |
| --- | --- |
| `count()`, `COUNT` or `EXISTS` over one hop that reads no property | the edges are counted in bulk, if that end of their type has only ever had one label or the pattern names none |
| `ORDER BY ... LIMIT` on a key that the last hop's edge settles | a path beyond the ranking is dropped before its last vertex is fetched |
| `MATCH p = ()-[:ON]->() RETURN p LIMIT 25`, or the same for its edge or its ends | it reads all vertices and such edges to open, but keeps only the first |
| `EXISTS` in a one-off read | it stops at the first match, unless something in it could fail the query |
| `l.due < timestamp()`, `l.due < datetime() - duration('PT1H')`, `duration.inSeconds(l.since, datetime()).minutes > 10` | the comparison is scheduled for the moment at which it changes |
| `(timestamp() - l.since) / 60000`, or such a value under `floor`, `ceil`, `round` or `toInteger` | the value is computed again when it changes |
| `date()`, `datetime().hour`, `datetime.truncate('day')`, `duration.inDays(l.since, datetime())` | the value is computed again when it changes, and at midnight |
