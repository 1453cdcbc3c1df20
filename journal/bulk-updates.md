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

Clauses that need all rows are refused. So is a statement that could come to its own new vertices, or [change what a later batch matches](bugs/update-changes-its-own-match.md).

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

A later run set that count on all 11,321,610 vertices of the control room, with no other commits. The command was killed after 5.7M and run again, and every vertex then had the count 1.
It took 194 s on four cores that replays kept busy, which is 58,000 a second, and at best 191,000. The node spent 16.5 µs on a vertex. About 45 s passed with next to no progress: at each start, and at the first page of a large label, which scans it.
In between, pages took 27% of the node's CPU, statements 30% and applying them 8%.

## The limit

A page of 10,000 ids takes a node 60 to 100 ms, since it is a ranking in the view engine. No commit was sent meanwhile, which was 42 to 49% of the time. The attempt above removed that wait,
but cut the window to 12 commits, which probably became the limit. The command now reads the next page while it keeps 32 in flight. It also no longer asks for labels that it doesn't need, which were a sixth of a page's cost.

These settings took turns of 4 s within one run, beside 15,000 Cypher commits a second and 10,000 consoles on six cores. The table has each one's last two turns, and the medians of their seconds' p99s. All had the cheaper page.

| In flight | Next page | Vertices a second | p99 to console |
| --- | --- | ---: | ---: |
| none | | | 65 and 30 ms |
| 32 | in turn | 77,000 and 73,000 | 23 and 29 ms |
| **32** | **meanwhile** | 118,000 and 116,000 | 30 and 37 ms |
| 64 | meanwhile | 137,000 and 129,000 | 40 and 49 ms |
| 64, paced to at most 110,000 | meanwhile | 64,000 and 95,000 | 165 and 53 ms |

In their first turns, with cold code, the second and third rows made 47,000 and 68,000. The host's load was near 70, and it moved the p99 more than the update did.

**Beside the full load the aim is still missed.** On a help desk at 30,000 commits a second and 10,000 consoles, the same six cores were 5.2 busy. An update of its 4.3M tickets began after 15 slow seconds,
and then made 30,000 to 71,000 a second, still rising when the run ended. The seconds' p99s had a median of about 50 ms before it and 130 ms meanwhile. Answers took 21 ms at the median, and 32 commits of 50 in that time make 77,000 a second.
A wider window would trade the p99 for the rate, so what is left is to make a vertex cheaper, starting with its page.

In another run, an update of all labels began while those consoles connected, and its first read outlasted the client's 10 s. It ended with `unavailable`.
