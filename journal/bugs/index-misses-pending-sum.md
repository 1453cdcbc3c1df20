# An index missed the sum of two pending commits

## Who found it

A tester, a model, by reading the change that logs [additions to counters](../cypher-at-the-full-rate.md). No release had it.

## How it showed

One connection sent `SET a.n = 10`, `SET a.n = a.n + 1` and `MATCH (a:A {n: 11})` as three commits, without waiting. The third missed the vertex in 3,297 of 4,000 rounds.
A `MERGE` or a `none` guard looks in the same way.

## Cause

A worker ran the lookup on a snapshot and the addition, which it took for granted. The assignment shared no key with the lookup, since it wrote another value to a vertex that was not found.
Until then, all that a worker took for granted did the same whatever the data were.

## Fix

A run that asks an index also reads each property of that index that its premises add to.

## Test

`SequencerTest.anIndexFindsWhatAPendingAdditionMakesOfAPendingAssignment`.

## Cost

Such a lookup runs again on the settling thread. Speed was not measured.
