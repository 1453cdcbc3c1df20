# An abandoned trial of a constraint ended every voter

## Who found it
The tester of the fixes to indexes and constraints, a model.

## How it showed
A `CREATE CONSTRAINT` got `overloaded`. Its label was then given to vertices of 15,000 first labels, and a commit set the property on each. A voter with 1,100 MiB ran out of memory at each start. Release 0.9.0 only stalled.

## Cause
A trial could have any number of indexes. Each took a page of 64 KiB for its first move, which was counted as 16 bytes.

## Fix
Moves are counted in whole pages, so a voter gives up indexes in time. From level 9, a commit that takes the trials past the limit on indexes or pairs ends them.

## Test
`ManyFirstLabelsTest` has a case for each level.

## Cost
Such a commit ends all trials, even one that had no part in passing the limit.
