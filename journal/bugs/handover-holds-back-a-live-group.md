# A handover held a live group back for 10 s

## Who found it

The tester of the clients, a model.

## How it showed

A node got SIGTERM during a slow modify, and the whole group was stale for 10 s.

## Cause

The client blamed the modify for a close that it had asked for itself.

## Fix

No query is blamed for the loss of a node that has said `stopping`.

## Test

The protocol case "a node that said that it stops puts no blame on a slow modify".

## Cost

None.
