# Bulk updates

## The problem

A statement may take 250,000 steps, so a backfill needed a program. Repeating `WHERE t.km IS NULL ... LIMIT` works only for a write that makes its own match false.

## The design

`abreast update` is a client. It reads a label's ids in order, 10,000 at a time, and sends the statement for a few of them in each commit. That commit also moves a bookmark from the id before its batch to its last,
and is guarded by the first. So the guard is the whole argument: a stale commit of a killed run, or one of a rival run, either covers the very next ids or fails.

These options were reasoned, and not built.

| Option | Why not |
| --- | --- |
| A bookmark that counts batches, as an import's does | Two runs cut a changing label differently, so the same number may cover other ids |
| A mark on each vertex | It doubles the writes, and needs a second pass to clear |
| A job on the leader | It needs replicated state and a way to cancel, for no stronger promise |
| Batches of thousands | Steps past a commit's first 2,000 come from a share of 1,000,000 a second, which we estimate at 35,000 vertices. Such a commit also holds up others if it conflicts |

Clauses that need all rows are refused. So is a statement whose batches [might not give what one commit gives](bugs/update-differs-from-its-statement.md).

## Measured

These are single runs of `SET e.n = coalesce(e.n, 0) + 1` on the 7.6M events of a control room of 20M edges, with one voter, on an overloaded host.

On an otherwise idle node that shared six cores with the command, it made 110,000 to 165,000 vertices a second until a test suite took those cores. It was killed after 25 s, ended 51 s later in a second run, and every event had the count 1.

Beside 30,000 Cypher commits a second and 10,000 consoles, on a node of six cores:

| Run | Vertices a second | p99 to console | Cores |
| --- | ---: | ---: | ---: |
| no update | | 14 ms | 4.3 |
| no update, at a later time | | 53 ms | 4.8 |
| 32 commits in flight, and each page read in turn | 62,000 to 93,000 | 43 ms | 5.2 |

That misses the aim of 100,000 a second. Against the quieter run it also misses that of at most twice the p99, though the host alone moved the p99 by more. The first 8 s made only 3,000 a second, probably while the node scanned for each page and built its index of ids.

Reading the next page meanwhile, with 12 commits in flight, showed no gain, and was taken out. One run reached 75,000 to 85,000 a second after a slow start, with a p99 of 1,861 ms.
Another, while the host's load was above 100, made 23,000 to 57,000 with a p99 of 320 ms. Those runs can't tell the change from the host.
