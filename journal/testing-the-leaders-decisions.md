# Testing the leader's decisions

## The problem

[The leader now decides queries](deciding-on-the-leader.md) on snapshots and guesses, so a missed conflict would double-book in silence. A model that wrote none of that code read all of it, and tried to break it on real processes.

## What it found

All four came from reading, and none from random faults. None was released, and all are fixed.

| Find | Broke |
| --- | --- |
| [A long `none` guard held when its permission failed](bugs/none-guard-holds-on-a-failed-permission.md) | a double booking |
| [So did a short one, if the permission stood in a loop](bugs/none-guard-holds-on-a-failed-permission.md) | a double booking |
| [A commit with a long guard and a long statement never got through](bugs/long-guard-with-long-statement-starves.md) | progress |
| [A commit that was sent past its deadline applied](bugs/late-commit-shares-an-old-time.md) | deadlines |

Two more were seen only in the code, and their author fixed them: a leader applied an entry of level 6 with a turn that its followers never got, and an idle plan kept a graph that a checkpoint had replaced.

## What held

The main check used release 0.7.0 as the model, since it runs one commit at a time. Up to eight writers raced statements, guards, plain changes, stages, deadlines and resends on a few vertices, through three voters.
Leaders were killed, stopped and frozen, and left alone by freezing both followers. Then every commit and every refusal was sent to 0.7.0 in the order of its revision, and the answers and the last graph had to agree.
The record was also checked for real-time order, each writer's and connection's order, `timestamp()`, made-up ids and the answers to resends.

| Run | Result |
| --- | --- |
| 8 such runs at level 7, one of them with a full graph and 1 MiB of history | 281,000 outcomes agreed |
| 5 while voters went from 0.7.0 to this release. The level rose under full load in one | 307,000 agreed |
| The same check on a build that leaves labels out of what a commit reads | caught within 1,100 commits on 8 vertices. A run of 1,171 on 40 vertices missed it |
| `scripts/rolling-upgrade.mjs` from 0.7.0 | 77,215 commits applied once |
| The earlier checker of histories, for 120 s with cuts, splits, kills and pauses | no breach in 2,288 revisions |
| The earlier fuzzers of commits and of queries in commits, 40 s each | no difference |
| 38 scripts of old bugs that lost data or halted voters | 35 hold. Three add a voter to a lone one, and can't be set up any more |
| Five clients with commits of 7 MB and a query, on a heap of 256 MiB | the node stayed up |

Two more runs stalled on a fault of the test itself, whose writer followed a commit that its node had refused.

The change deleted no test. Those that it altered are as strict, but `LogStackTest` now covers only level 6, so `VoterTest` runs the deepest statement through a leader too.

## Wrong guesses

- We expected resends and commits out of order to void so many guesses that a hot counter would fall to one commit a round trip. With 100 of either a second, it kept the 3,000 a second that it was offered.
- We expected a gap between the keys that queries read and those that changes write. Reading each against each showed none, also where workers run again on earlier commits.

## Not tried

- A voter that restarts at level 6 under this load took 10 s to over a minute to be ready, with all nodes on four busy cores. We did not compare that with 0.7.0.
- The leader runs a commit's queries before the log checks its plain guards. The answer tells nothing of them if such a guard fails, but the time that it takes might.
- Named writes while their definitions change, and a hot counter on a full graph over a slow link.
