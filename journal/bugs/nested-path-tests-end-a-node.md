# Tests of paths inside one another ran a node out of memory

## Who found it
The tester of the fixes to views, a model. Release 0.9.0 has it.

## How it showed
One read or statement of 8 KB nested 15 shortest paths, each with `all(v IN nodes(p) WHERE ...)`. A node of 512 MiB exited with `OutOfMemoryError` while it prepared the query.

## Cause
A search makes such a test of each step and of its start, so the checker puts it into the tree twice. No limit counted the copy, and each level doubled the tree. Unbounded chains did the same.

## Fix
`RepeatedTests` counts the copies of a whole query, which is refused with `too_large` past 50,000 operands and operators. They also add to its weight in caches.
The planner gives a bounded chain no search that would pass the same limit.

The first try spared the older editions, for the sake of old logs, and the node still died: it tries those editions on a commit that the newest refuses.
They allow no search in a commit, so the limit now holds in all of them.

## Test
`RefusalTest.testsOfPathsInsideOneAnotherAreRefusedOnceTheyGrowTooLarge` and `aChainThatNeedsNoSearchGetsNoneThatWouldGrowTooLarge`.

## Cost
Some deep queries that used to run are refused. With 400 comparisons at the bottom, three levels pass and six don't. With one, nine pass and twelve don't.
