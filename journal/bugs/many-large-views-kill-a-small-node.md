# Many large views at once ran a small heap out

## Who found it

The tester of a fix to shared parts, a model.

## How it showed

60 consoles each opened a view of 100,000 items, all at once. A node with a heap of 256 MiB exited with `OutOfMemoryError`.

## Cause

The views' tables are arrays of a few MiB, to which the collector gives whole pages, as in `large-values-fill-heap.md`. Views that counted 107 MiB took twice that.

## Fix

A table reports what `LargeArrays` adds to its arrays, and the node's account includes it. The limit of one member does not. The first version charged
it there too, and the very view that the node had served alone then got `too_expensive`.

## Test

The scene `LARGE_TABLES` of `HeapAccountTest`.

## Cost

A small heap admits fewer large views. The node of this script now serves 3 that are opened in turn, where the tester counted 8. Nothing changes for tables whose
arrays the collector doesn't round. Speed was not measured.
