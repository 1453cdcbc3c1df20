# Routing one commit killed a node that had many watches on one key

## Who found it
The tester of the bounds of routing, a model.

## How it showed
With half a million watches on one label, a commit of 8,192 vertices ran the node out of a 1 GiB heap.

## Cause
A slice ended only between events, and 64 routers each held all the hits of one event, in three lists.

## Fix
A router among others stops at an event with more views than a slice holds. It then routes that event alone, and lets go of the lists at once. Sieves are asked as entries are reached, so one list is gone.

## Test
`RouterTest.anEventWithMoreViewsThanASliceHoldsWaitsUntilItsRouterIsAlone`.

## Cost
An event that concerns over 16,384 views is routed on one thread, after a first try. Not measured.
