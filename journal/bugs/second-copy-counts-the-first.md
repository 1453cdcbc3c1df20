# A replica under `ulimit -d` counted its old graph when it took a copy

## Who found it

A tester of the fixes to replication, a model.

## How it showed

A replica that needed a new copy of a graph that fitted ran out of memory, or called itself too small.

## Cause

A closed graph gave its pages back, but stayed mapped until it was collected, since readers may race with the close. The limit counts mappings.

## Fix

Closing puts a shared mapping of zeros in the place of each chunk. The limit leaves those out, and every address stays valid.

Making the chunks read-only would also do for the limit, but the thread that prepares pages may still write to them, and would crash the process.
Forcing a collection would depend on no reader holding the old graph.

## Test

`MemoryTest.discardedMemoryNoLongerCountsTowardTheDataLimit`.

## Cost

A page that a late reader touches takes memory until the graph is collected. Speed was not measured.
