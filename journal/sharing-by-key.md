# Sharing sub-results by key

Consoles of one team reach the same queue, guild or depot through their own user, and then count or rank all that lies behind it.
Their parameters differ, so 0.2.0 kept and advanced that work once for each console.

## Options

| Option | Verdict |
| --- | --- |
| Keep every view private, and rely on routing (`6ce0691`) | built. It cannot help where each view really changes, or keeps the same rows |
| Share every operator's state, as a dataflow system does | not built. Each view would copy the rows of what it shares, and state shared across revisions would tie slow groups to fast ones |
| **Cut the query at a vertex, and make what follows a view of its own for each vertex** (`f5abe76`) | built |

A part is an ordinary view with no group, so routing, limits, the slow lane and cuts needed no second mechanism. Only what reduces
is shared: all the rest of the query where each view comes to one vertex, and otherwise the first aggregation, which each view adds
up. Sums stay exact, since a part hands on its exact sum and not a rounded one. A view that comes to a part which it wasn't given
publishes nothing until it has it. One that comes to more than 256 parts goes back to a private plan.

## Figures

`scripts/cliffs` on one thread of a busy machine, on a support desk with 20M edges and 10,000 consoles. These are single runs.

| Design | For each commit | Advances for each changed result | Views |
| --- | ---: | ---: | ---: |
| Private | 1,011 µs | 2.1 | 2,229 MiB |
| Shared by key | 102 µs | 2.3 | 2,267 MiB |

We expected memory to fall too. It didn't, because that workload's memory is in lists that belong to one console each.
The gain came from somewhere else: a property of the queue that every commit raises was carried on each row of a count, and the
cut moves it behind the count. So a query is now cut for that reason alone, even where nothing is shared.

Rankings were at first shared only where a view comes to one vertex with many edges. Generated workloads then showed tenants with
a few boards of many items each, so the cut now looks two hops ahead. A view that comes to several vertices merges their rankings.

| Member | First evaluations, private | Shared | For each commit, private | Shared |
| --- | ---: | ---: | ---: | ---: |
| a ranking behind a tenant's check, 4,000 views at 2M edges | 3.3 s | 0.4 s | 15 µs | 8 µs |
| the support desk's overflow, 2,413 views | 2.7 s | 0.4 s | 2.7 µs | 1.0 µs |
| its saved filters, 10,000 views that mostly differ | 17 s | 18 s | 37 µs | 31 µs |

A part first sought its vertex by label and id, which also finds a vertex that has that label as its second. The random test found it.

## What the random tests missed

The general random tests seldom moved a view between parts while those were behind. A reading of the scheduler found that such a
view took the part's older revision for its own, and so kept a row whose edge had come and gone. `RandomSharingTest` was written
for that, and failed on 46 of 300 seeds before the repairs. It also found that a part's sum of no values had two forms.

## The exact rules in 0.11.0

A `CALL`, `COUNT`, `EXISTS` or `COLLECT` that ranks or counts what lies behind such a vertex is shared in the same way. So is a subquery or a pattern that reads nothing of the row before it.
A ranking is shared if the user's own tests come after its `LIMIT`, in later clauses. One by a count or a total is also shared if they come before, while they reject under half of its first rows. A view that only rounds, compares or sorts by shared totals is woken only when one comes near changing its rows, if it takes at most 512 shared rows. Nothing that reads the clock is shared.
Users who each have one team also share a total or a ranking of their teammates, as in `(me)-[:MEMBER]->(t)<-[:MEMBER]-(other)`, unless a policy hides part of that pattern.

Views also share what follows from a common value, as in `(j:Job {field: me.field})`. One query shares up to three totals in turn.
Views also share each hub's first rows for `collect()[..3]`, `head(collect())`, a lone `min()` or `max()`, or a `CALL` that ends with `LIMIT`. The groups may span hubs, and each user may leave rows out with `<>` or `NOT` of a pattern.
A view that leaves out more than four of a hub's first rows, or 16 of a large hub's, goes back to its own plan.

If a query aggregates without starting from an id or reading the clock, and then goes on with values of its own,
the part up to the aggregation is computed once for all such views. If the next thing is a comparison such as
`WHERE worth > $least`, a change wakes only the views whose threshold it concerns, unless the comparison has to wait for a policy.

If a shared part is too expensive, its views are evaluated again without it: one at a time until one has a result, and then four at a time.
Once three have failed that way too, those that have not tried end with `overloaded`, and the clients subscribe again. If that recurs within ten minutes, they end with `too_expensive`.
Every 16 results allow one more failure, and a value that is too large doesn't count as one.
