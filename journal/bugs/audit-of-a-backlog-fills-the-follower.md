# The comparison of a large backlog ran the follower out of heap

## Who found it
The tester of the connectors, a model.

## How it showed
1,200,000 rows came and went before a `TRUNCATE`. The follower died at each start, in 96 MiB.

## Cause
An audit kept every key of its backlog.

## Fix
It weighs them, and at two thirds of the heap forgets those of its largest table. A later truncate makes them needless. Without one, the follower stops and asks for more heap or a new copy.

## Test
`FollowLargeTest.aBacklogWithTooManyKeysToCompareStopsItUnlessATruncateEndsThem`.

## Cost
A backlog that only just fitted the heap now needs a larger one.
