# An index lacked an edge, and an acknowledged commit was lost

## Who found it
The tester of constraints and bulk updates, and the tester of what apply depends on. Both were models.

## How it showed
After a restart, or with little history, a lookup missed an edge. A unique constraint took the same index over. The leader then acknowledged a duplicate that the other voters refused, and the commit was lost.

## Cause
The build moved past an edge before it had read it. That read could throw `compacted`, the callers took this for a refusal, and the next slice went on after the edge.
Behind that, outcomes rested on an index that readers and restarts had built.

## Fix
- A build whose slice was cut short is thrown away. The writer starts over on its own data, in short slices, and nothing can interrupt that.
- The log relies on an index only once the writer has made or found each entry itself.
- Each voter goes on comparing those indexes with its data, 256 elements four times a second, and builds one again if it has a gap.
  A count that voters exchange was the other choice. It needs a new field in the log, and doesn't say who is wrong. The digest already compares the data.
- A voter of 0.9.0 may have accepted a duplicate that a right index refuses, so its replay would differ. `OverlookedDuplicates` replays such a log with one guess after another, until it ends where the witness says.
  A lone voter's folder from 0.9.0, with one accepted duplicate and two refused ones, opened whole at two starts in a row.

## Test
`HarassedGraphTest` failed on 9 of its 60 seeds before the fix. `IndexGapTest` plants a gap, and `OverlookedDuplicatesTest` opens such logs.

## Cost
A constraint or a statement no longer saves time where a reader has built its index. A log of level 8 under a unique constraint on edges is replayed at least twice at each start, until the next checkpoint.
The search takes a replay for each guess, and gives up after ten minutes. The voter then halts with its data intact. [A later fix](search-for-a-duplicate-never-ended.md) says when that can still happen.
