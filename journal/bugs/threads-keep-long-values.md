# Every thread kept the longest value that it had read

## Who found it

The tester of the whole cluster under faults in 0.9.0, a model.

## How it showed

Short statements and groups tested one property of 10 MB. A node with 256 MiB and 12 cores ran out of heap after three to six commits.

## Cause

Each thread's `Scratch` kept the buffer of one bulky vertex and of one edge for good. So did each `Cursor`.

## Fix

`ReusedProperties` holds a buffer weakly once it has viewed over 16 KiB of properties. So it is still reused between collections, and no pool of threads has to know when to release it. The first attempt also dropped the rule that one copy at a time is bulky, and `CostTest` showed that a scan then made a buffer for each vertex.

## Test

`ReadingLongValuesTest.neitherAThreadNorACursorKeepsRoomForWhatItHasRead` was seen to fail first, with 44 MB kept.

## Cost

Reading long values makes more garbage. That was not measured.
