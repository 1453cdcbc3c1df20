# After a lag, a group stayed stale while its client polled

## Who found it

The tester of the clients, a model.

## How it showed

The group was still marked as behind 20 s after a stall of 2 s.

## Cause

Only a push or an `alive` ends a lag, and the answers to reads kept the node from the silence after which it sends `alive`.

## Fix

The node sends an `alive` 2 s after a connection's last notice of lag, and again at doubling gaps, in case the client read the notice late. Older clients gain too.

## Test

`WatchTest.aGroupThatHasCaughtUpIsToldAliveThoughItsConnectionIsNeverSilent`.

## Cost

A few short messages after each lag.
