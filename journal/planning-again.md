# A planner that samples, and plans again

The planner of 0.2.0 read the first vertices of a label to judge an index, so a sorted file or one common value fooled it. A view
kept its first plan for ever, so consoles that opened before the data came kept a plan for an empty graph.

| Option | Verdict |
| --- | --- |
| Histograms kept by every write | not built. They would slow apply on every node, for properties that no query may use |
| **Random samples, drawn when a plan needs them and kept until the counts have moved far** (`6ce0691`) | built |
| Change a running view's operators in place | not built. State would have to be converted between any two plans |
| **Start the view over with the new plan**, by the path that a resync takes (`6ce0691`) | built |

A plan records the counts that it was made from. Once a second, a few plans are checked against the graph, and made again if
those have moved. Views start over only if the new plan differs, and after its indexes are built. Their groups see an ordinary delta.

With a common value as the trap, a view now takes 10 KB. One that opened on an empty graph takes 2 KB once the data has come.

## A view that is unlike the others

All views of a shape share a plan, so one whose customer is a hub ran the plan that suits the typical customer, and kept a row and a
watch for each of the hub's tickets.

| Option | Verdict |
| --- | --- |
| Look up each view's degrees before planning it | not built. Every first evaluation would pay, and only the first hop's source is known that early |
| Run two plans side by side, and keep the one that ends first | not built. It doubles the cost of every large view, though few have a better plan |
| **Let a lookup report a long walk, and plan again with that fan-out** | built |

A lookup reports when one row has led to 4,096 elements, and again at each fourfold of that, whether in a first evaluation or later.
The view starts over only if the new plan differs and needs no other index. Such plans are shared by the views that met the same
fan-outs, up to 16 for a shape. `SurpriseTest` has hubs of 40,000 tickets at both ends of one pattern, and each view ends with
fewer than 100 watches. A view that takes a shared part keeps its plan, though the part may change its own.

## The exact rules in 0.11.0

It doesn't matter in which order a pattern is written, or whether a part of it is in a subquery. If that is cheaper, the plan starts inside
an `EXISTS`, a pattern in `WHERE`, a `COUNT { } > 0`, an `IN` of a subquery's list or an `OR` of these, with the step `find the ... that ... accepts`.
For `EXISTS { (doc)-->(folder)<--(group)<--(me) }`, it may match the side of `me` only once, and then says `joined on folder`.

One view may differ from it. If one of its rows reaches over 4,096 edges or vertices, or over 256 costly ones, it is planned again with that count.
It then starts from the pattern's other end if that is cheaper and needs no new index, or from the label that it sorts by.
