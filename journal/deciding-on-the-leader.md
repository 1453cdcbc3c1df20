# The leader decides, and the log holds effects

## The problem

Applications write guarded Cypher, and our figures were for plain changes. A workload written that way got 8,300 to 9,000 commits a second of
30,000, with consoles 39 s behind, and a freight control room collapsed to 1,017. There were two causes.

- Every voter ran every statement on its one apply thread: 59 µs a commit, against 6 to 8 for its plain changes.
- One commit in twenty took the oldest load of a depot's queue, for a few thousand steps. Together they passed the share of 1,000,000 steps a second.
  Each refusal put all of its writer's later commits out of order, and those were sent again. Replayed on one thread at 32,000 commits for each second
  of the log's clock, 7,334 of 200,000 were refused so, and the guards of 23,000 more then failed. That was the collapse, and the consoles had no part in it.

It also made Cypher's meaning a stored format, which had cost [four feature levels](cypher-editions.md).

## The design

`graph.decide` runs a commit's queries on a worker, on the newest committed snapshot, and notes the keys that they read. One thread at a time settles commits
in their order of arrival. If a commit between the snapshot and this place may write one of those keys, the queries run again, on an overlay of the pending commits.
The log gets the plain changes and a `Decision`. Apply keeps retries, order, deadlines, plain guards, stages and the graph's limit.

While conflicts are frequent, a `Forecast` tells a worker which few earlier commits write what it read. It then runs the commit a second time itself, on its snapshot with
those **premises** laid over it. In a control room of 6M edges with 96 commits pending, that took the runs on the settling thread from 30% of commits to 4%.

A prototype had compared three ways on one hot counter, in thousands of commits a second:

| Share of commits on the counter | Apply at once, and undo if deposed | Overlay | Wait for the log on a conflict |
| --- | ---: | ---: | ---: |
| none | 78–100 | 94–145 | 75 |
| 5% | 61 | 65–79 | 8 |
| 25% | 35 | 50 | not run |

Undoing means loading a checkpoint, for seconds. Running on any node, with read sets in the log, makes validation a frozen rule, and 14 to 22% conflict.

## Why it is right

The leader only plans. Apply may skip or refuse any pending commit, and entries may be lost or come from another leader. So apply checks the plan, by one rule:

> A commit is void unless the log before it is the one that its leader assumed. What was planned after a void commit is void too.

The leader numbers its commits, from a random start for each plan. The graph has a **position**, which is the next number, and a **trail**, a hash of the numbers
that made a revision. Each entry names the position that it follows. A decision made on the overlay names the trail that it assumed, and one that read the clock names its time.
A mismatch moves the position to a value that no entry names. A void commit changes nothing and is not remembered.

Take a commit that is not void.

1. Positions don't repeat, so the commits between the plan's start and this one are exactly those that the leader planned, in that order. No term or lease is needed.
2. If a worker's decision stood, no commit between its snapshot and its place writes what it read. Those writes are counted whether or not the commit applies,
   so their fates don't matter, and the queries would read the same here.
3. If it was decided on the overlay, the trail says that just those commits applied which the overlay held. So the overlay was the graph.
4. If it was decided on premises, they are the only commits since its snapshot that write what it read, and they were settled as it saw them. It takes the trail of an overlay that
   held them all, so they applied. A statement's changes do the same on any data, provided that the ends of its edges are there, which the worker checks.
5. A decided commit's write keys rest on what it read, such as that a vertex exists. By 2 to 4, they are right whenever it applies.

So each outcome is that of running the commit at its place, refusals included, and it is answered only once its entry has applied. The one exception is `too_expensive`,
which stands on any snapshot that has all earlier commits of its connection. Void commits are planned again in their order, and nothing planned behind them has applied, so order holds.
Positions, trails and made-up ids rest on 62 to 64 random bits. Keys that collide only cost a second run.

**It makes progress.** A void entry still answers the commits that would never apply: resends, overtaken ones, and those out of order. So one round trip clears all of them from the plan.
Without that, each resend after a failover would cost a round trip. What depends on data, such as `graph_full`, could upset every plan, so a commit that has been void twice waits for the log and guesses nothing.

`RacingLeadersTest` runs two leaders into one log that loses and mixes their entries, with resends, deadlines, a full graph and restarts. It compares each outcome with level 6's, one commit at a time.
It fails when we take out the check of the position, of the trail, of a premise's fate or of its earlier writers, or the key of a far end. The key of an index's value shows only in its shrunk run.

## Options that we turned down

These were reasoned, and not built.

| Option | Why not |
| --- | --- |
| guards for what the overlay said, whose failure is transient | The writer's later commits are then out of order. The overlay holds those too, so they void other writers' commits, and so on without end. |
| naming the pending commits that a decision read | Apply must remember which commits failed, and the leader all writers of a key. The trail is one number. |
| a trail on every decision | Every plain commit would have to be foreseen. Now the leader opens one only if a query may have missed it. |
| answering a void commit with `overloaded` | A client that pipelines without `follows` would see its commits pass each other. |

## The details that mattered

- **Keys.** A change can't name what it removes. So a delete writes that its vertex is gone, and whoever is handed a vertex reads that, even at the far end of an edge.
  Finding a vertex and missing it are different keys, or each plain `put` of a position would conflict with every read of that truck.
- **Time.** A commit gets its time before it runs, and an entry has one time. It moves about once an entry, or statements that read the clock would need 1,000 entries a second.
- **Indexes.** A decision may ask every voter to build one, so a new leader has it.
- **Long statements.** Past 25,000 steps, a commit steps out of line with its lane, runs on a snapshot, and joins the end. A node gives its WebSockets 63 lanes, and HTTP one.
  If it then conflicts, or has read the clock, it runs again while all wait, as it always did in the log.
- **The share.** Steps within the free 2,000 now earn as many for statements of up to 25,000. In the replay above, that alone took the refusals from 7,334 to none.
- **Overload.** Workers lead the log by at most 2,048 commits, and the settling thread by 192. When as many again have waited 400 ms, more are refused, and so are those that follow a refused one, before they cost a run.

[Later work](cypher-at-the-full-rate.md) changed these limits, the forecast, and the second runs of long statements.

## Measured

These are single runs of three voters on a host that other work kept overloaded. The last two rows ran on 8 cores that were shared with the generator and with that work.

| Load | 0.7.0 | Now |
| --- | ---: | ---: |
| named bookings at their peak, with TLS, on 24 cores | 25,714 a second | 77,784 |
| the control room at 20M edges with its consoles, before the forecast | no report | 18,452 of 30,000 |
| named bookings at 1M edges, with 1,000 in flight | not run | 45,082 |
| the control room at 1M edges, with three consoles and 600 in flight | not run | 21,303 |

A booking took 23 µs on the leader's workers, and 7 to 8 µs to apply on each voter. A control room's commit took about 100 µs on the workers, and 13 to 16 to apply. Its profile is flat:
listing edges takes 23%, reading properties 16% and writing 22%, so the next gain is in an evaluator that makes fewer objects. On real nodes at their peak, the settling thread
still ran 13% of its commits at 6M edges, and 28% at 1M, where chains are longer.

Offered 60,000 of those commits a second on the 8 cores, the cluster kept 15,400, near its peak there, and answered the rest with `overloaded`. The longest gap in answers was 128 ms.

Leaving a worker's second runs to a later task, so that more of the earlier commits would have run, gained nothing: 27.5% still went to the settling thread, against 27.7%.

## Wrong guesses

- We expected under 1% of conflicts, as in the prototype. A control room has 38% at 1M edges and 30% at 6M, with 96 commits pending. Size hardly helps, because one action
  prompts the next: a delivery is archived a few commits later. Those second runs took 47 µs a commit on a loaded host, which capped it near 20,000 a second.
- We first laid premises over a snapshot unchecked. One that linked a vertex which was still pending then gave a false `missing_vertex`. The random test missed that, and the written argument found it.
- The plan was a linked list whose dead end stayed linked. A node promotes whatever survives one collection, so one dead place kept all later ones alive, and the collector took 76 µs a commit.
- We meant to treat a plain commit's fate as unknown. Optimistic guards fail often, so the overlay checks them.

## The exact rules in 0.11.0

**Long guards.** If a commit's guards run out of steps, the leader decides them from live views, and holds later commits for about one round trip.
That is as serializable as the rest, but the cluster decides one such commit at a time, so it suits people's actions rather than a stream. Each view has the limits of a group's member. Views that take over a million steps and over 1 s to follow
a change give `too_expensive`. That error has an `index` only if the commit has just one guard by query. If a guard reads the clock, the leader first logs an empty revision, whose time the guards and the commit take.
A `some` or `none` guard that reads `$auth` or runs under policies may check permission for later guards, so their views start only once it holds.
The leader keeps the parameters of such guards, and the rows of `unchanged` ones, in a sixteenth of its heap's limit. While that is full, further commits that need over 64 KiB of it get `overloaded`.

**Waiting.** The node that took a commit tries it again for up to 5 s while it waits for its share, its views or an index. After that, or if the
commit has no `follows` and its connection has sent another meanwhile, the answer is `overloaded`, and the clients send it again in order.

Commits of up to 25,000 steps may take as many steps from the cluster's share again as the shorter ones do. A commit that returns over 16,000 bytes takes at least a step for every 16 of them, and may take 130,000 more to return its rows.
Plain changes before a statement may take a further quarter of the heap. Commits of up to 64 KiB always have 4 MiB of a node's room for waiting commits.
