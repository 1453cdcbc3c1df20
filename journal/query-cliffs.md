# Queries that were far slower than their neighbours

We wrote 32 query shapes that no workload has, over the social graph (2M edges) and the freight graph (20M), and
replayed them as in [view-state.md](view-state.md). Figures are one run each, mostly with the code before the change beside it.

| Shape | Cost | Before | After | What changed |
| --- | --- | ---: | ---: | --- |
| a window of time over 200,000 posts, 50 views | first evaluation | 22.5 ms | 0.56 ms | a range index |
| | wakes in 30,000 commits | about 97,000 | 2,081 | |
| my friends' posts, ranked by likes | first evaluation | 18.3 ms | 0.59 ms | edges are counted in bulk |
| my friends, ranked by `COUNT` of followers | first evaluation | 3.8 ms | 0.66 ms | the same |
| a count over all 667,000 sales | first evaluation | 201 ms | 33 ms | the same |
| posts with `EXISTS` a like | one-off read | 1.9 ms | 0.17 ms | it stops at the first match |
| `collect()` of a hub's followers | advance | 1.7 ms | 0.35 ms | the last list is copied and edited |
| triangles through me, 200 views | all advances | 765 ms | 7.5 ms | a closing hop watches outgoing edges |
| `ROUTE*1..3` from one depot to any | first evaluation | `too_expensive` | 211 ms | the path is walked before its end is sought |
| `l.id = $a OR l.id = $b` | plan | a scan | a seek | it is taken as `IN` |
| a ranking of counts that shows names | advance | 14 µs | 11 µs | a tracked read outlives the count |
| the best seller changes category (retail) | advance | 194 µs | 83 µs | views share one list of the hub's edges |

## The range index

| Design | Why not, or why |
| --- | --- |
| A shared view of the label, sorted by the property | it would count against a member's memory, so a scan that worked on a large label would become `too_expensive` |
| Keep the scan, and filter its wakes by threshold | every first evaluation would still scan |
| **The graph's property index, keyed by a 31-bit place in the order** | chosen, and the only one built |

A range watches at most 210 aligned runs of places, and a write touches only the runs that its value leaves or
enters, so the watch index needed no change. Each such index costs every later write to its property, so a one-off
read doesn't build one.

A view watches each vertex that it finds. Wide ranges overlap, and 4,000 views of 100,000 vertices would be 400M
watches, so past 2,048 a view watches the label as it did before.

## Labels of far vertices

Counting a hub's edges fetched every far vertex, only to check its label. The graph now notes, for each end of each
type, whether all the vertices that have had such an edge are of one label. That is worked out again when a
checkpoint is loaded, so no format changed. One stray edge turns the shortcut off for its type until then.

## Still slow

- A runaway read still takes ten seconds or more to end. A lower limit of work would refuse queries that are answered
  today, and a guess from a sample could refuse one that would have ended.
- `STARTS WITH`, and a range of ids or of strings, scan: 50 ms for 320,000 trucks, and every write wakes the view.
- A condition on `nodes(p)` tracked every path, at 6 µs each, until [each hop read its own part](path-steps.md).
- A bound that reads the clock can't use the range index: 1 s to track a million loads.
- Views that differ only in `SKIP` or `LIMIT` don't share their aggregate.
