# Leads that the testers and fixers of 0.9.2 left

All of them were models. None of these has a script. They come from reading, unless they say otherwise.

## Could be a loss, a wrong answer or a leak

- `Definer.attempt` and `Backend.refuseIfCurrent` give final refusals that the log doesn't remember, so a held-up attempt may apply later.
- `percentileDisc(x, 0.07)` over 1 to 100 gives 8, by the ceiling of a float product (seen).
- No test shows that a commit's slack is random, and `TenantsTest.stepsLeftAfter` can't see veiled work under half the limit. An independent check called that a real loosening. Nobody has tried to guess against the slack.
- Further forms of a later permission that leak (seen): `WITH DISTINCT` before it, one by `ANY SHORTEST`, one that reads an alias, and a filter in an `OPTIONAL MATCH`.
- Not tried: a token that changes during a `modify`, faults while the graph is half loaded, the follower and import under policies, workers, and resends of tiny doubles across releases.

## Could be a stall or a false refusal

- An old pair that restarts after it has heard of later voters, and before it has caught up, may wrongly advise `recover`.
- Released indexes of constraints may fill the 256 places, and long label names on a small heap may get `graph_full` where level 9 reused names.
- With 24 large `unchanged` guards on 256 MiB, about half got `too_expensive` (seen).
- A follower once answered `forbidden` just after the first policies were defined (seen).
- Nodes still name a retired node after 25 s (seen). A node with no room for an uncut list keeps its last rows waiting, and groups turn stale behind one commit that takes over 1.5 s to upload.
- The two lists of bounds, [for commits](bounds-of-commits-and-links.md) and [for reads](bounds-of-reads-and-sockets.md), end with what was not traced.

## What we learned

Three fixes were undone, because their testers showed something worse than the old bug. One searched bounded chains, one skipped a torn record by its stated length, and one moved filters across clauses.
The last two lost data, though all the project's tests passed with them.
