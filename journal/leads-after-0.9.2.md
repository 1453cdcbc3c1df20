# Leads that the testers and fixers of 0.9.2 left

All of them were models. None of these has a script. They come from reading, unless they say otherwise.

## Could be a loss, a wrong answer or a leak

- After a long pause, a socket's backlog may take over ten seconds to drain, and a queued `define` may wait for 20. Both would outlast `LongPause`.
- A follower of 0.9.1 leaves `_null_` marks stale. A mark that it leaves can only [stop a later follower](bugs/follower-removes-your-own-edge.md), and one that it fails to set is the known issue of an earlier release's copy.
- Nobody has tried to guess against a commit's slack, or permissions of over two million rows.
- Not tried: `grow`, workers, the follower and import with tokens that expire, and resends of tiny doubles across releases.

## Could be a stall or a false refusal

- Released indexes of constraints may fill the 256 places, and long label names on a small heap may get `graph_full` where level 9 reused names.
- With 24 large `unchanged` guards on 256 MiB, about half got `too_expensive` (seen). Eight runaway guards take 20 s to refuse (seen).
- A long list fails up to twice as early as it did if a later row's expression fails (seen).
- An import of a hub with 150,000 rows and 3,000 edge types took over 100 s, also on 0.9.1 (seen). Deleting a vertex costs time for every edge type of each neighbour, and stalled the log for 45 s on an overloaded machine (seen).
- The client's baseline for late pushes may stay too high after a slow spell.
- Nodes still name a retired node after 25 s (seen). A node with no room for an uncut list keeps its last rows waiting, and groups turn stale behind one commit that takes over 1.5 s to upload.
- The two lists of bounds, [for commits](bounds-of-commits-and-links.md) and [for reads](bounds-of-reads-and-sockets.md), end with what was not traced.

## What held

A tester recorded clients' requests under about 200 faults, with five voters and replicas, over 168,545 revisions. No record showed a lost commit or a wrong answer, and its checkers caught all 39 planted faults.
That was at f738a34b, before the last fixes.

## What we learned

Three fixes were undone, because their testers showed something worse than the old bug. One searched every bounded chain, one skipped a torn record by its stated length, and one moved filters across clauses.
The last two lost data, though all the project's tests passed with them.

A permission that is written into a query has to be told from a filter by its shape. Each rule for that closed some leaks, and then a tester found an ordinary query that it failed or refused.
Policies have had no such trouble, since they say what the permission is.
