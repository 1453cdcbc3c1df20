# A replica whose disk hung ran out of heap

## Who found it

The tester of the whole cluster under faults in 0.9.0, a model.

## How it showed

A replica with 128 MiB took commits of 4 MB while its flushes hung, and exited within 13 s.

## Cause

Up to 64 MiB of blocks could wait for the disk on any heap. The batch that was being written was not counted, and was copied whole. Nor was the overhead of small blocks counted.

## Fix

The bound is an eighth of the heap, and counts each block with its overhead until it has been written. A long block is written without a copy. As before, blocks past the bound are dropped, and a checkpoint makes up for them.

## Test

`ReplicaFilesTest.onlyAShareOfTheHeapWaitsForADiskThatHangsAndNothingIsLost`. It needs the new constructor, so it was seen to fail with the old bound put back.

## Cost

With under 512 MiB of heap, a shorter stall of the disk leads to a checkpoint.
