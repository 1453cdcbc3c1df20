# Taking a vertex's edges in the order of a limit

## The problem

The leader's deciders took 90 µs for a control room's commit, and [gave way first](where-the-time-goes.md) under churn. Three earlier rounds had found their profile flat.
By frames it is. By clauses it was not: in a profile at full size, 36% was two statements that take the oldest of 50 to 160 neighbors, and about 10% more went into checking the keys that those had read.

They listed every neighbor, sorted the list by id, tested each and ranked it, at about 1 µs a neighbor. So they also rested on the status of every neighbor.
A delivery sets one of those a few commits before the archiving that it prompts, so about 30% of all commits ran twice.

## The design

A hop whose match is followed by `ORDER BY ... LIMIT`, with a property of its edge or far end as the first key, reads that key of each edge as a rank. It then crosses the edges in that order with the usual evaluator,
and stops once they have led to as many rows as the limit keeps. Edges that share a rank are all crossed. More hops may follow it.

A statement fails wherever a read does, even on a row that its limit drops. So `Ranking` turns each of the match's `Risks` into a check of the whole listing:

| Risk | Check |
| --- | --- |
| a value that all rows of the listing share | it is computed once |
| a flag of the edge or its far end | that column holds only booleans and nulls |
| sums, differences and products of such values and properties | those columns hold only numbers and nulls, and their largest integers can't overflow |
| any other, or a policy | none, so the hop lists as before |

If a check fails, the hop crosses all the edges of its scan. Of the edges that it leaves out, the commit has read only those columns, and that their far ends are there. So the argument for serializability is unchanged.
Only the leader's edition does this, and the log's format is the same. `RankedHopsTest` fails without the checks, and `RacingListingsTest` without the key of a far end.

## What each change gained

The builds took turns in one JVM, 1,600 commits at a time, on one thread with 256 commits pending. They came to the same digests. The host was busy, and about a third slower than the rig. Cells are µs of deciding and settling for a commit, from one run.

| Build | A control room, 20M edges | Inboxes, 1M edges | Bookings, 3M edges |
| --- | ---: | ---: | ---: |
| before | 83.8 | 29.2 | 20.0 |
| ranked hops | 52.9 | 27.3 | has no such statement |
| and plain parameters are read without a parser, and a worker weighs its own changes | 48.7 | 26.8 | 18.3 |

A second run, on a busier host, added two changes. A scan reads an outgoing edge's properties where its cursor stands, and the settling thread fetches the buckets of a guard's keys together.
The inboxes then took 37.4 µs before, 33.8 at the table's last row, and 30.1 with those. Bookings took 26.5 and 23.3.

We wrote the inboxes for this trial. Each user has 25 notes, and 60% of the commits drop the oldest or mark the two most urgent. Their gain is small, since the lists are short and the rows that were left out had cheap tests.
In the control room, so few commits now conflict that the forecast stays off. The settling thread then runs 0.7% of them again, against 0.03%.

The reader of plain parameters had been [taken out once](cores-of-a-commit.md#what-was-taken-out-again), with a writer and a cache of texts. It is back alone, and now checks its input and leaves anything else to the parser.
It saves 2 to 9% of deciding, and 0.8 to 1.9 KB of garbage a commit.

One voter and the generator then shared four cores, with 2.5M edges, names and TLS. The builds took turns. The later one also has the other changes of this release up to then.

| Load | Before | After |
| --- | --- | --- |
| the control room's peak, in commits a second | 17,473 and 16,929 | 27,990 and 23,532 |
| the deciders' µs for each of those | 90 and 86 | 49 and 55 |
| the deciders' cores when 6,000 a second are offered, with churn | 0.71, for 6,669 as it caught up | 0.46 |
| the `ack` median at 200 a second, in ms | 3.4 | 3.2 |
| the peak of bookings sent as text, without TLS | 29,946 and 21,990 | 25,646 and 25,905 |

The runs of bookings lasted seven seconds, and show only their noise. In one warm process with three deciders and a log that only waits, bookings peaked at 64,696 and 67,345 a second before, and 79,974 and 81,450 after.
Applying, which we had not changed, was also a sixth quicker in those two runs, so some of that may be the host.

## The floor

By the [earlier estimate](compiled-statements.md), the floor is 5 to 8 µs on the rig, so we are at about five times that. Of what is left, a fifth is settling, a fifth writing changes, a sixth guards and a sixth the scans of keys.
A scan still makes four objects for each edge. One that made none might save a tenth of deciding. Fetching a batch's ids ahead might save 4 to 7%, but only if the parameters were decoded once for both. Neither was built.

Applying takes 17 to 22 µs on this host. We found no piece of it to take away: fetching ahead is a quarter, and no other part that could go is over 5%. Raft and the feed were not changed either.

## What failed, and wrong guesses

- We first planned to push conditions into the listing. But two thirds of a dispatcher's loads pass its test, so that would have saved little.
- The first version didn't rest on a far end's being there until it crossed that edge. That is right for an ascending order, and saves a key for each edge. We blamed it for the settling thread's second runs, and took it out.
  Their number stayed the same, since they come from the forecast's being off. The simpler rule stayed.
- Text keys that share their first seven bytes share a rank, so dates that are stored as text gain nothing.
