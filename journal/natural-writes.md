# Ranges, limits and searches in commits

## The problem

Of ten writes that a user of Neo4j would try, two worked. `MATCH (n:N) WITH n LIMIT 1 SET n.x = 1` was too expensive on 50,000 vertices, though the manual advised that form.
So were a range of 100 ids and "delete the 100 oldest scans". `FOREACH`, `randomUUID()`, `shortestPath` and chains with no bound were refused.
Once [only the leader ran statements](deciding-on-the-leader.md), the newest edition was free to change.

## The design

**Walks.** A scan or a lookup becomes a walk of an ordered index if the pattern has a range, or if a `LIMIT` goes by that vertex. The start of the pattern never changes, so a walk
reads no more vertices than the move that it replaces. It passes each set of ties through the clauses before the `LIMIT`, and stops once enough rows arrive. The usual slice then sorts those.

**Groups.** For "the oldest open job", an index on the time passes over every finished job, and one on the state lists every open one. So an ordered index may put a hash of up to three other
properties before its key. A missing property is a group too, which serves a backfill. An equality and a range with no `LIMIT` keep their index of values until one value has over 500 vertices.

**Phantoms.** The vertices that a walk met are read by their usual keys. Another can come in only by a put, and the last put that makes it or names an indexed property agrees with the
walked span in all that it names. So `RecentPuts` tests each recent put against the span, up to its last row. What a put leaves unnamed is looked up, once, if nothing has written it since.
Puts of premises are tested too: a premise and another put can each supply half of what moves a vertex in.

**The overlay** merges its own entries with the index below, and remembers how far the head of that index is all moved. Otherwise each claim of a job would pass over the hundreds before it.

**Searches** go breadth first, from both ends if both are known. Other counts and lower bounds use a best-first list on top of that. `CHEAPEST` stays refused, since a negative cost
anywhere fails it, and so it would read every edge.

**Errors.** A read fails on a row that its `LIMIT` drops. A guard has to agree with a read, because a long guard is decided by a view. So it stops early only where `RowErrors` shows that all rows fail alike.
A statement always stops. With no `ORDER BY`, it takes a range in that range's order: by id, "delete 1,000 expired rows" could pass over the whole label.

**UUIDs** come from the leader's secure generator. The log holds them, and a retry gets the logged outcome. Deriving them from the stem of made-up ids would have made them guessable.

## Options that we turned down

These were reasoned, and not built.

| Option | Why not |
| --- | --- |
| the evaluator that reads use | It reads a `Snapshot` by handle, and plans from statistics. The overlay and the commit's own changes would have to be a whole second `Snapshot` that also notes keys by id. Old logs need this evaluator anyway. The two share the checker, the functions, the ranks and the indexes. |
| keys for prefixes of a rank, in place of spans | "Due before now" needs exact ends, which is about 16 keys a write and 240 a read. A put that names the state but not the time has no rank. |
| one key for a label's property | Every new job would conflict with every claim, and every range with every write of its property. |

## Measured

`bench/statements.mjs` ran on one voter with a million jobs and a million folders, 256 commits in flight. These are single runs. The node had five cores and the client one, all shared
with other work, which set the rates: they swung twofold between runs. So trust the CPU times, which a profiler sampled. The two queue forms are half plain puts.

| Form | Workers, µs a commit | Serial thread, µs | Ran twice | Commits a second |
| --- | ---: | ---: | ---: | ---: |
| set a vertex by id | 6.6 | 1.0 | none | 26,559 |
| `LIMIT 1` | 11.2 | 1.6 | none | 20,340 |
| set a range of 5 ids | 23.1 | 6.3 | none | 10,623 |
| set 5 in a range of times | 22.5 | 5.8 | none | 12,040 |
| `FOREACH` with two `MERGE`s and UUIDs | 15.1 | 2.5 | 0.1% | 14,886 |
| a guard for a right 7 folders up | 23.2 | 1.6 | none | 8,033 |
| `shortestPath` of 7 edges | 21.8 | 1.1 | none | 8,766 |
| `unchanged` on 50 rows | 91.8 | 2.5 | none | 4,721 |
| add a job, or claim the oldest open one | 17.1 | 11.3 | 49% | 24,246 |
| add a job, or delete the oldest | 10.4 | 7.8 | 48% | 21,168 |

`unchanged` on 50 rows took 304 µs of the serial thread in 0.7.0. The first use of an index on the million took about 1.5 s.

Claims of one queue all want the same job, so nearly each runs again on the serial thread, for about 20 µs. At first every put of a walked label was kept. Leaving out those that can't
move a vertex, and keeping each one's mark, took the serial times of the three walks above from 4.2, 13.2 and 8.5 µs.

## Wrong guesses

- We took the rule for reads, where an index may find rows that a written permission hides. Commits promise more, and `TenantsTest` showed steps that told of hidden values.
  A walk now goes only by the id or by the permission itself. So a console's claim of a job still reads all its tenant's jobs. A group that is the whole permission would be safe to walk, and is not built.
- An index of groups by id read the id of a vertex whose record had yet to be written. The shrunk `RacingLeadersTest` found that. It also fails at its first seed without the test of spans.
- We broke the overlay's ties by handle, but two layers gave out the same negative ones. The random test missed that, and a script on a real node found it.

## The exact rules in 0.11.0

If the first sort key is a property of the edges that the pattern goes through, or of their far ends, the statement mostly reads just the key of each, and tests only the first few.

With no `ORDER BY`, rows go by their first column, and vertices go by id. So `WHERE s.at < $cutoff WITH s LIMIT 100` reads the label by id until it has 100 rows, or reads the whole range if that is less.
So each batch takes longer than the last. A commit has 5,000,000 further steps for its first eight such ranges. Passing over a vertex takes one, and one more for each 16 characters of its value.

A flag of the starting vertex, as in `WHERE NOT j.done`, fails if it is no boolean. A further index finds such values, so the statement still stops early. Under a policy it can't, but `j.done = false` does.

`'gpu' IN j.tags`, `any()` and `size()` over a list, `toLower(j.name)` and a labelled neighbour's flag each take a further index too. The statement stops early while no vertex of that label has another type in that property.
It doesn't under a policy, or if any vertex has the neighbour's label besides its first.

A value that is only too large, such as a text that is too long for its regular expression, fails a statement only in a row that it reads.
