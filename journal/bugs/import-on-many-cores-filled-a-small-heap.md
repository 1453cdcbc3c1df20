# An import on many cores filled a small heap

## Who found it

The tester of storage and memory, a model.

## How it showed

With 32 cores and a heap of 300 MiB, `import --data` of the help desk's 20M edges ended with an `OutOfMemoryError`. A container with a limit on memory but none on cores is such a machine.

## Cause

The threads share an eighth of the heap for their sorts, so many threads make many short runs. Each thread's merge then holds a block of every run.

## Fix

The import has at most one thread for each 128 MiB of heap.

## Test

`OfflineImportTest` checks the number of threads. The import itself was run by hand.

## Cost

A machine with under 512 MiB for each core uses only some of them.
