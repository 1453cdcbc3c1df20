# The bench loses consoles that a node has shed

## Who found it

A model that timed an overloaded cluster.

## How it showed

The report counted 58 lost consoles, with `bad_request: id: no group on this connection has the id 1`.

## Cause

A sync or a modify can cross the end of its group, and then finds none. The bench took that answer as fatal. Both client libraries pass over it, since they have forgotten the id.
We found this by reading, and did not repeat that run.

## Fix

A console passes over `bad_request` while it waits to subscribe again.

## Test

`BenchTest.keepsAConsoleWhoseSyncCrossesTheEndOfItsGroup`.
