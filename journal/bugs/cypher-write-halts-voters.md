# A list crossed with itself halted every voter

## Who found it

The tester of staying up under stress, a model.

## How it showed

A write of 590 KB ran all voters out of heap, and again after a restart.

## Cause

The steps allowed about 2 GB of maps, and nothing counted them.

## Fix

The budget counts memory: see [cypher-write-fills-every-heap](cypher-write-fills-every-heap.md).

## Test

`QueryMemoryTest`.

## Cost

It takes effect at feature level 3. Speed was not measured.
