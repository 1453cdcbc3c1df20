# A dropped grouping made every later row follow the clock

## Who found it

An earlier tester's script, run on the new build. The bug was in no release.

## How it showed

Eight members that compare 1.6 million pairs of stops with a radius that grows with time filled a node with 1 GiB of heap. Release 0.7.0 serves them.

## Cause

The rewriter removed a grouping that had one row and no aggregate that anything read. Its key came from `timestamp()`, so the later condition read the clock, and kept each pair.

## Fix

A grouping stays if a clause before it reads the clock. The same query without the grouping is still dear, as it was in 0.7.0.

## Test

`PlannerTest.aGroupingKeepsTheClockFromTheRowsAfterIt`.

## Cost

None that was measured.
