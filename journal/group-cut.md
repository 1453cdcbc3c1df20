# The group cut

A push must hold every member at one revision, while members cost anything from a microsecond to
seconds. The question is who waits for whom.

## What we built

One coordinator thread owns all views and groups. It routes each batch of revisions, advances cheap
views itself, and lends the others to worker threads. It never waits for them. A group with a
member on loan has one open cut: it keeps the versions of its other members at that revision, and
the revision is the lent member's next target. `Group` is the only class that puts versions
together.

| option | outcome |
| --- | --- |
| A barrier after each batch | Not built. A hot commit is 200 ms of view work on a node, and every group would wait for it. |
| Views keep a history of versions, and a group picks a revision that all have | Not built. Two slow members never land on the same revision by chance, and one long evaluation would keep the history of every view. |
| A coordinator on each socket thread, with its own views and index (`84dfaf2`) | Built. It saves a hand-off, but the median did not improve and the p99 was 104 ms against 34. A socket thread that routes and cuts is not reading commits meanwhile (`ack_ms` p99 86 against 24), and shared views are computed once for each thread (53,000 advances/s against 43,000). |
| One coordinator that lends views | Kept. It uses about half a core at 10,000 consoles and 30,000 commits/s. |

The figures are single 30 s runs at 20M edges, 40,000 consoles and 30,000 commits/s, with three
voters and a replica on 24 cores of an otherwise idle machine.

## The registration race, twice

A view that reads revision T on another thread may watch a key after a later change to it was
routed. The first answer was to scan the graph's history from T for each chunk of views that came
back. We estimated 36 µs a chunk, assuming 20 ms of lag. But the cost grows with the lag, and the lag
with the cost: at full load the workers spent 94% of their time scanning, and the node never caught
up, even after the load stopped (`b149c5c`).

Now the coordinator keeps the last million routed changes in a ring, chained by key, so a new watch
costs one look-up however late it is. The scan remains for evaluations that outlast the ring, but
only one runs at a time, for all of them.

## Cache misses, not instructions

We guessed 3 to 5 µs for an advance and 0.3 µs for a cut. They were about 14 µs and 3 to 5 µs on a
busy machine, nearly all of it waiting for memory. So the first budgets let the coordinator work
for 8 ms or more before it called for help; they are now a fifth of that. Routing and cutting go in
runs, with a first pass that only reads, so that the misses overlap.

## Threads and the collector

| settings, same load | fresh p50 / p99 (ms) | cores a node | pauses in 20 s |
| --- | --- | --- | --- |
| 8 socket threads, 24 workers; G1 with 192 MiB young (the host was noisy in this run) | 7.9 / 63 | 2.8 to 3.6 | 27, up to 42 ms |
| 4 socket threads, 6 workers | 5.9 / 34 | 2.4 to 2.9 | 28, up to 29 ms |
| those, and 64 MiB young, no tenuring, 8 collector threads (kept) | 5.4 / 29 | 2.1 to 2.8 | 69, up to 24 ms |
| those threads, and ZGC with an 8 GiB heap | 5.7 / 26 | 2.5 to 3.1 | |
| those threads, and generational Shenandoah | 7.2 / 49 | 2.6 to 3.6 | |

All rows but the first also kept the coordinator's turns 1 ms apart. We left that out: a node takes
only about 600 batches a second either way. ZGC's lead is within what one run can tell, and it took
6.1 GiB a node against 4.6.

## What the random tests found

`RandomScheduleTest` runs the real engine on one thread, in an order and with budgets that a seed
picks, and checks every push and every `first` against the naive evaluator. No scenario test caught
any of these:

- A cut that was moved while a touched shared part still waited for its turn took stale versions of
  the part's dependents. That was a torn push.
- To tell a change by time from one by a write, a view took the clock first and then the data. The
  first step could make watches at the old revision, for which nothing had been routed. The data
  now comes first.
- A view that had to start over at the node's own revision was still known there, so its group
  closed its cut, and later claimed too late a `first`.
