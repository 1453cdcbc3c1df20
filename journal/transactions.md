# Where a commit's queries run

This is the design of feature levels 2 to 6. From level 7, [the leader decides](deciding-on-the-leader.md).

## The problem

"Book this truck only if no shift overlaps" could not be said. With plain guards, 32 dispatchers made 8 double bookings, and with
version counters kept by hand up to 94% of attempts were retried. A guard by query has to be serializable with phantoms, give every
voter the same outcome, and not stall the log. The view engine can't simply run in the log: its plans rest on local statistics, and
its indexes, handles and order of iteration differ between voters, so they would disagree on `too_expensive`.

## Options

All figures are single runs of `bench/bookings.mjs` on three voters and one contended truck, on a machine with a load average of 60 to 90.

| Option | One truck | Why not, or why |
| --- | --- | --- |
| Read at a snapshot, and validate in log order | 0.45 conflicts a commit at 100 a second, and 1.4 at 300, where p99 was 83 ms | A key commits once a round trip at best. |
| Run a bounded query in the log | 5,000 a second with no conflict, as quick to answer as plain guards | Chosen. It can't run a large query. |
| The leader reads a live view, with the log held for one round trip | 25 ms each, about 80 a second | Chosen for guards that pass the budget. |

The first was built only as the script's `optimistic` mode (40423d7): the client reads, and a version on the truck stands for the read
set. A server would save the hop to the client, but not the round trip through the log. Real read sets were not built. To validate one,
every voter needs the same history of touched keys, by id, and a voter that has loaded a checkpoint has none. Keeping it would tax every plain commit.

The third is validation too, but the read set is the whole graph, so the log checks only a revision number. The view absorbs the
commits that came meanwhile, and the hold makes sure that no more do.

## Making the log's interpreter agree

Counting work without regard to order is possible, but each early exit or error would need its own proof. So every listing is sorted
by id, and then all voters take the same steps by construction. Writes needed that order anyway. Sorts are charged by formula, since
how many comparisons they make is up to the JDK. It is a third evaluator beside the views and the naive one, and `QueriesTest` holds it to the
naive one on random queries.

A lookup by property is charged for its matches, whether or not this voter has the index. A replicated list says which indexes count
as built, and a voter that lacks one builds it then. That stalls a restarted voter once, which we accept.

A Cypher change is rehearsed, undone, and applied again as plain changes. That applies it twice, but replicas run no query, and blocks and
the change feed are as they were. On one thread, a booking took 1.0 to 1.4 µs of CPU with a plain guard, 4.2 to 4.7 with a query, and 6 to 8 in Cypher.

## Wrong guesses

- We first refused any guard past 250,000 steps. The workloads' own screens have viewports and saved searches that scan large labels,
  and guarding a screen was the point. With views behind it, the log's budget for guards fell to 25,000.
- Charging for a value after building it let `range(1, 2000000)` hold the log for 45 ms on the smallest budget. Such calls now pay first.
- The share for long queries was 3,000,000 steps a second, on a guess of 0.15 µs a step. The worst steps take 0.4 µs, so it is 1,000,000.
- Offered 200 long guards a second, the first version decided 18 of 800. A guard that found the share used up was refused without a view, and the node
  left retries to pipelining clients, which backed off. Now all are decided.
- Counts of a label leave out the running commit, so `MERGE` missed vertices that its own statement had made. The TCK found that.
