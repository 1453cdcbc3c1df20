# Renaming a hub ended a group

## Who found it
The second tester of the live engine, a model.

## How it showed
A depot with 1.1 million orders was renamed, and a count by depot ended with "one row takes more than 699050 steps".

## Cause
The view walks back along a changed vertex's edges in one slice, and a slice has a limit.

## Fix
As in [ranking-dies-on-one-link.md](ranking-dies-on-one-link.md), the view starts over.

## Test
`CheapQueriesTest.aViewLivesThroughAChangeToAHub`.

## Cost
The walk still takes one slice, up to that limit. Not measured.
