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

A plan is not made again because its measured cost is far off while the counts stand still. All views of a shape share a plan,
so one whose parameter is an unusually common value runs the plan that suits the typical value.
