# Waiting groups were ended for memory that they did not hold

## Who found it
The tester of a fix, a model.

## How it showed
100 groups shared a table of 1,000 rows with long notes, in which a few counters changed, and each waited for a slow member. Nearly half got `overloaded` while seven eighths of the heap were free. 0.5.0 served them all.

## Cause
The fix of [waiting-groups-hold-old-results](waiting-groups-hold-old-results.md) ends groups by a count of their old results. That counted a changed leaf with all its boxed rows, though it shares the unchanged ones with the newest result. So one changed row counted as up to 64, for each group.

## Fix
The count takes each boxed row once, by identity, as it does each node. It now includes a leaf's array of boxes, which is much of what a changed leaf really adds. Stalled consoles are counted in the same way.

## Test
`SlowMembersTest.longRowsThatLieBesideAChangedOneAreCountedOnce`.

## Cost
A count runs on a worker, and only when the results may be past their room. It now visits each boxed row, and holds a slot of a hash table for it meanwhile, which the node's account leaves out. Not measured.
