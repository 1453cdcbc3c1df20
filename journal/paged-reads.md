# Reading a result in pages

A read stopped at 100,000 rows, so a back end could not fetch one large tenant's loads.

| Option | Why not, or why |
| --- | --- |
| The client adds `SKIP` or a key range to the query | Each page evaluates the query again, so the cost is quadratic. It can't be done to a named query, and a slow reader loses its revision after 60 s |
| A cursor with an id, on one connection | It needs new requests, doesn't work over HTTP, and still needs a way to go on at another node |
| Windows of rows, each found by a new pass that skips all up to the last row | It would lift the limit on a result's size. But every pass needs the revision, so a slow reader fails halfway and not at the start. It was not built |
| **Each request names the query, the revision and the position, and the node caches the packed result** | Results have a total order, so any node gives the same page. A client is a loop around its ordinary read, and failover needs no code |

A held result pins no revision, so a reader may take as long as it likes while its node lives. It is keyed by what a group's members are keyed by, claims included.
Consoles can't page, since a page is a read of the past.

We first meant to pass a row limit to the view. But the limit is compiled into the plan, which every view of a shape shares, and a query that turns to its searched form gets another shape.
That would have cut a result short in silence. A second planner with a higher limit has no such seam, and shares the first one's budgets.

Room is checked before the evaluation. If a new result pushed out the least recently used one, three large readers would each evaluate their query for every page.

## Figures

Three voters with heaps of 2 GiB and the client shared four cores of a busy machine. Rows have four short columns.

| Read | Time |
| --- | --- |
| 1,000 rows, Python, three runs | 15 to 65 ms |
| 3,000,000 rows, Python, three runs | 13.0 to 13.9 s, with the first page after 1.6 to 2.2 s. The process did not grow |
| the same, with its node killed after a third | 16.8 s, and every row came once and in order |
| the same in JavaScript with a heap of 64 MiB, and in Java with 96 MiB | 7.1 s and 5.8 s |
| 500,000 whole vertices, Python | 5.9 s |
| 3,000,000 whole vertices, or 12,000,000 rows | `too_expensive` within 4 s, at one member's 170 MiB |
