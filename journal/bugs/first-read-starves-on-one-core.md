# A one-core node's first read starved on a busy machine

## Who found it

Testers of 0.9.2, all models, who saw a new node's first request get no answer in 10 s on a machine at five times its cores. A fixer, a model, traced it.

## How it showed

A new lone voter was pinned to one core, beside five busy loops. Its first query took 13 s, on 0.9.0 and 0.9.2 alike, and its first commit 1 s.

## Cause

The first read loads the code for all reads, which took 0.7 s of the slow lane's own time. On one core that thread [gives way to pushes](../one-core.md), and so to other processes too. It waited 11.7 s for the core.

With two cores or more, reads have the usual priority. There the same query took 4.7 s beside five loops for each core, which is its fair part of them. So the priority explains the testers' waits only if their nodes had one core.

## Fix

The slow lane gives way only once it has worked for 2 s, and the first query then took 6.7 s. It can't be the other way round, since only root may raise a priority again.

## Test

`PrioritiesTest.theSlowLaneGivesWayOnlyAfterItsFirstReads`.

## Cost

Once in a one-core node's life, 2 s of reads share the core evenly with pushes. Later reads still get about a third of what a thread of another process gets.
