# Narrowed row views, and operators that are planned late

## The problem

At full size with churn, the help desk's consoles took 22 to 29 s to connect, and opening took 4.5 cores after that. In the control room and the arena, a third of all advances changed nothing.

We replayed what one of four nodes does on one thread: the whole graph of 20M edges, 10,000 consoles, 30,000 commits a second in batches of 100, and 1,000 changed panels and 100 new consoles a second.
It had no sockets and no names. Its totals came within a fifth of the rig's for the help desk's engine and opening. Times are the thread's CPU time, from a cold start for opening.
The machine was crowded, and the time to apply the same commits varied by a third between runs. So each pair ran side by side, and only the counts repeat exactly.

| Workload | Where the time went |
| --- | --- |
| help desk, opening | parsing and planning 46%, and first evaluations 45%. Compiling and collecting took two thirds as much again, on other threads |
| help desk, upkeep | routing 39%, half of it in the boxes of saved filters. `customer_history` had 23% of the advances, and 86% of those were in vain |
| control room, upkeep | `over_capacity` had 19% of the advances, 99% of them in vain. `load_board` had 18%, with 70% in vain |
| freight, upkeep | `overCapacity` had 11% of the advances and `idleTrucks` 12%, nearly all in vain |
| arena | `watchlist` had 26% of the advances, 99% of them in vain, and 28% of the opening |

Planning is flat. Its dearest method has 3% by itself, so only leaving it out could help. `customer_history`, `load_board` and the saved filters are all of one kind: the first rows of a hub, after tests of each user's own.

## The two changes

**A ranked row view keeps only its best drivers.** If the first sort key is a stored property of the driver, a view takes its drivers best first, from the [copies of hubs](changed-edges-of-hubs.md) where there are any, and stops once it has its page and some spares.
The rank at which it stopped is then one more condition of each unit. So the existing sieve holds back all that lies beyond it, and also the rows that a later test rejects, for which the operators had to advance.
The view starts over when too few rows are left, or twice as many have come. Its own conditions and its bound give its sieve a region, as a lookup's do.

**A node with 256 plans makes no operators for a new text** that has a row plan, until the text has 16 views or one of them hands over. A row plan takes about a tenth as long. Without the first change, this one would not have reached a saved filter.

| Pair, side by side | Opening, s | Upkeep, µs a commit | Churn, µs a commit | Advances a commit | Hot commit, ms |
| --- | --- | --- | --- | --- | --- |
| narrowing, help desk | 66.1, 66.8 | 53.0, 49.3 | 27.7, 23.5 | 1.01, 0.81 | 584, 388 |
| narrowing, control room | 14.5, 14.4 | 39.2, 32.3 | 11.0, 10.1 | 0.98, 0.90 | |
| late operators, help desk | 64.0, 41.1 | 51.4, 48.0 | 24.3, 20.6 | 0.81, 0.79 | 448, 516 |
| late operators, a control room with filters | 28.8, 19.3 | 45.0, 43.5 | 16.7, 14.9 | 0.96, 0.96 | |
| both, help desk | 66.7, 43.2 | 58.1, 61.4 | 30.3, 27.3 | 1.01, 0.79 | 637, 687 |

The control room with filters was made for this test. Each console's `search` is one of 8,000 texts from a filter builder. In the plain control room's pair, applying also took a tenth less, so about half of its gain is noise.

**Opening the help desk takes 0.65 of the time, and allocates 10.5 GB in place of 22.3. Its upkeep and its hot commit gained nothing that shows above the noise.**
What the advances save, the sieves spend: each commit has 2.15 verdicts in place of 1.37, and comes to 22 boxes in place of 17.6.
`customer_history` fell from 27,600 advances to 5,100, and its first evaluation from 1,400 µs to 600. `load_board` fell from 21,000 to 11,700.

## How it is checked

`NarrowedViewsTest` compares random rankings with the operators' reads, also behind the copies of hubs, and `NarrowedScheduleTest` does so with the oracle under random schedules. A region that ended one rank too early failed 24 of the first's 30 seeds.

## What failed

- **The first version read a driver's properties before its label.** A policy may hide the other labels at a hub, and `HiddenValuesTest` saw the work depend on them.
- **It took queries for which the operators had a better start.** A feed of the posts of those whom one follows cost over three times as much, since the row planner keeps the written order. It now gives way where the operators rank along another hop.
  A text whose operators are not planned has no such check. Its first 16 views may each waste up to 33,000 steps.
- **We had expected cheaper upkeep,** since a row view's advance is cheaper than a ranking's. For saved filters it is, at 27 µs against 48, but their routing costs several times as much as their advances.

## What is left

- **Routing through boxes, mostly those of saved filters, is 30% of the help desk's upkeep.** A box's gate holds its property names in 64 bits, and a ticket has about nine names. We reckon that 3% of a queue's boxes pass by chance, which would be over half of the 22.
  An exact test might save 5% of the upkeep. No other workload has many properties on one key, so we did not build it.
- **A total that stays short of a threshold** wakes its view for each change. A sieve could hold changes back within some slack, but the view would then need them all later, so sieves would have to keep state. We estimate 7 to 9% of the upkeep of the control room and of freight.
- **`watchlist` reads all offers of its goods,** since `min()` by a key has no bound. One shared ranking for each market and good would end that. It is one query's shape, so we did not build it.
- Parsing and rewriting are now 18% of the help desk's opening, and building the copies of hubs about as much.
- A narrowed view can't have a `DISTINCT` or a total before its ranking, a key that is computed or an edge's, or a policy to test.

## The exact rules in 0.11.0

The operators take a view over for good if it keeps too many vertices or over 128 KiB, fails, returns a whole edge or a path, or is mostly woken in vain. Its groups see only the usual deltas.
They also run every query that reads the clock, searches for paths, names over eight types in one hop, uses `=~`, `range()` or `replace()`, or shares a part.
