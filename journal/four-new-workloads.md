# The cliffs of four new workloads

Four workloads were written from the manual alone, at full size: a shared drive, a job board, a music service and solar farms. Two of them broke a node.

These are single runs of one voter on six cores, with 10,000 consoles and 30,000 commits/s. The machine's load rose from 35 to 140 meanwhile, so only large differences count.

| Workload | Untuned (`02b412e4`): p99, cores, GiB, seconds to connect | Afterwards |
| --- | --- | --- |
| drive | 9.9 ms, 3.7, 7.5, 9 | 15 ms, 4.4, 6.5, 8 |
| job board | 56 ms, 4.9, 9.1, 46, and **1,236 consoles refused** | 36 ms, 4.4, 6.6, 13, and none refused |
| music | **26,575 ms**, 5.7, 6.1, 46, and 8,973 moves | 560 ms, 5.3, 7.1, 12, and no move |
| solar | 420 ms, 5.8, 6.9, 9 | not run |

The later builds also have other changes of the same hour. Two music runs between these gave 589 ms with a fifth of the groups stale, and 12,575 ms.

## What each change gained

`scripts/cliffs` ran each member by itself, in batches of 16 commits. We also wrote some 75 more members for the same graphs, with 2,000 consoles each. Those are marked *.
Counts and bytes repeat, and times vary by a factor of two.

| Change | Member | Before | After |
| --- | --- | --- | --- |
| try the second best move at each point of a dear order | paths to an introduction | 840 KB and 41 ms a view | 66 KB and 1.4 ms |
| share a ranking that comes before the user's clauses, and wake nobody while its keys keep their order | a genre's chart | 49 advances and 1,100 µs a commit | 0.5 and 26 µs |
| share a small ranking behind a popular vertex | each followed artist's best | 76 advances and 807 µs | 0.7 and 9 µs |
| round a total within its part | * each followed artist's millions | 40 advances | 0.65 |
| share a pattern that reads nothing of the user | * a name beside a global count | 39 ms a view | 0.2 ms |
| share a subquery that can fail | * popular tags | 76 ms a view | 0.7 ms |
| share a ranking by a count, with spare rows for the user's tests | * popular artists not followed | 2.6 MB and 65 ms a view | 7 KB and 0.14 ms |
| follow only the order of a counter from a view's start | unheard hits | 1.4 advances a commit over the first 150,000 | 0.07 over the first 30,000 |
| pass no leaves down a tree | recently changed documents | 738 MiB | 184 MiB |
| rank before a later `MATCH` | * jobs for my skills | 820 KB a view | 6 KB |
| start from a permission after a surprise, even under a ranking | * a tag's documents | 3.1 MB a view | 0.6 MB |

Taking a property for a flag was not measured by itself. Without it, `NOT t.explicit` kept a chart from walking its hub in order.

## Plans that rest on the graph

Skipping leaves is right only while no document has a child, and a flag can't fail only while it has held booleans. The store knows both facts, and neither comes back
once it is false. So they share the version that second labels had, and the views whose plans rest on one start over, at most once for each fact.
A load finds the flags by reading each vertex's tags. Edges were left out, since it would have to walk every list.

Knowing all types would let a ranking skip `a.title + b.name` too. That was not built: integers can still overflow, and none of the 60 members needed it.

## What failed, and wrong guesses

- We thought that views could wait to find their keys busy. But 1,900 of them do so together, and then all start over. The node ended their groups, which came back
  and overloaded it again. So the planner now guesses from a sample: integers that are skewed, and too small to be times.
- An aggregate that kept only the front of a sliced list took one member from 142 to 62 KB a row. The rest was watches, and a rewrite already covers the usual form, so it was removed.
- A value that fails within a part drops its row, which would hide a lesser error of the view's own. Where both can fail, the part now hands the value's inputs on instead.
- Watching a whole label for a property that never changes would spare most watches. It was not built, since one rename would then wake every view.

## What is left

| Form | Cost | Cause |
| --- | --- | --- |
| `(me)-[:IN]->(hub)<-[:IN]-(other)` with an aggregate, in one `MATCH` | 5 to 22 ms and up to 230 KB a view | each view leaves out its own edge, so none shares. Two `MATCH`es do. See [what came of it](leaving-oneself-out.md) |
| a subquery tied to its row by values, and not by a vertex | 38 ms a view | a part is keyed only by a vertex |
| a ranked list whose columns may fail on a later hop | 120 to 430 KB a view | every row has to be computed |
| `head(collect({title: t.title}))` for each friend | 37 KB a view | the title breaks ties, so each is watched |
| a position in a collected list | 4.5 advances a commit | the list is copied and searched for each change |

## Seventy more panels

New queries on an existing graph find cliffs far more cheaply than a new workload does. We wrote 48 for these four graphs at 2M edges, and 15 ran out of time or took over 150 µs a commit.
Of 22 more, three did. So about one fresh panel in four was still a cliff, though we chose forms that we expected to be hard.

One was `NOT j.id IN seen`, whose rewritten subquery looked a vertex up by its id with no label. Such a look-up watched all vertices, and so did every `MATCH (n {id: $id})`.
It now watches that id under any label, and routing reads ids only while some view does. That took 190 advances a commit to 0.7, and 657 µs to 15.
The other two are open: `shortestPath` to an unknown end keeps 650 KB a view, and `all()` over a collected list of patterns keeps 480.
