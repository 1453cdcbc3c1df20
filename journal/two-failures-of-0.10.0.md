# Why CI refused 0.10.0

Two tests failed on commit 4b48a050. The first found a real bug in that build's new code. The second probably asked too much of its four cores.

## `RandomScheduleTest`, seed 69

**A seed did not replay.** Seed 69 passed 60 times in one JVM, always with the same trace of tasks and messages. But two JVMs gave different traces for 34 of the 120 seeds, among them 69.
The schedule and the test draw on one generator, so one task more changes all that follows. CI had therefore run seed 69's queries under a schedule of its own.

The collector was our first suspect, wrongly. With constant identity hashes, a young generation of 2 MiB and one of 1 GiB gave the same traces for 60 seeds on today's code. With random hashes, 18 differed.
Three maps were walked in an order that followed those hashes, which enums have too. Each now has a fixed order, and none of the 60 differs. They were changed together, so each one's share is unknown.

| Map | What its order decided |
| --- | --- |
| `Indexes.missed` | which index is built first |
| `Interest.relays` | which relay is followed first |
| `PlannedShapes.running` | which plans are reviewed first |

`Backlinks` [then still](steadying-ci.md) picked a slot by an identity hash, and keeps its lists weakly. That has not shown in a trace, but it could, so CI does not compare traces. [The manual](../docs/testing.md#fresh-seeds) says how to.

**The failure.** We ran seed 69 on 0.10.0 under 1,500 other schedules. One failed, with CI's stack trace. CI's own message was cut off, so we can't be sure that it was the same breach.
A delta from revision 46 to 49 had the right rows, but said `"first":48` where the group had changed at 47 and changed back at 48.

For a group that reads the clock, `Group.noteSameSince` takes the group to have been the same at the end of every batch until it became late.
In 0.10.0 a view or a part may fall behind without its groups being told, and so leap over the end of a batch. `Group.dateBack` checks for such gaps, but not at the revision that this branch picks.
With that check added, the same schedule passed. **Whoever takes up 0.10.0 must add it**: call `lastKnownBy` on the result of `batchEndBefore`.

**By reading, 0.9.0 lacks this cause**, since it makes a group late as soon as one of its views is behind. Its seed 69 passed under 8,000 other schedules, though its generator draws somewhat different queries.

## `ShortRunTest.aClusterKeepsItsPromisesWhileItShedsGroups`

CI's output does not say which promise broke, and its record is gone. One run of that scene on 0.10.0, on four cores that other work shared, failed in two ways.

- **`NODES_RECOVER`.** The test keeps the code of views from being compiled, and then wants 1,500 consoles live at 300 commits a second. The nodes had no time for that, and rightly refused groups. So it asserted a speed.
- **`OLD_DATA_NEVER_LOOKS_LIVE`.** With 6,000 consoles, the suite read nothing on one socket for 3.3 s, and then four messages in one millisecond. One was an `alive`, which follows half a second of silence.
  So the delay was on the suite's side. The client itself sent a probe at once. An earlier run of a like scene on 0.9.0 showed the same.

The checker still can't see a pause of its own process. Other faults of overloads that 0.10.0 had mended are in 0.9.0 too.
We took the fixes for [old rows that looked live](bugs/old-rows-looked-live.md) and [views that outlived their groups](bugs/ended-groups-kept-their-views.md).
We left its quicker return of room, its order of shedding, its accepting of several connections in a turn, and its steadier leader. The test that led to that order passes on 14 seeds here.

**The new test** uses the fault `shed`, which loads the nodes and spares the suite. Its 480 consoles get one number in each push, and their views grow dearer until nodes have ended a tenth of them.
The views then cost next to nothing, so all can come back on a slow machine too. The checker and its limits are unchanged.
All seven trial runs passed, on four shared cores at load averages of 87 to 143. They shed 50 to 76 groups, and settled 18 to 62 s later, where 120 s are allowed. The first had 600 consoles.
