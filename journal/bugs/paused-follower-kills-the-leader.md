# A paused follower runs the leader out of heap

## Who found it

The tester of the core, a model.

## How it showed

Five voters had 512 MiB of heap each, and one writer sent commits of 15 MB. With a follower paused, the leader died. One run at 768 MiB held.

## Cause

Each follower could have nine appends in flight, whatever their size, and each was copied twice. Nothing counted them.

## Fix

- `AppendWindow` counts the bytes of all unanswered appends. While they fill a sixteenth of the heap, a follower gets an append only once it has
  answered all its earlier ones. JRaft has no such setting, so the class answers zero for the number in flight when JRaft's `getNextSendIndex` asks.
- An append of over 4 MiB is sent from JRaft's own buffer. The bytes on the wire are the same.

A first attempt stopped counting an append when its answer arrived, and the leader still died. A heap dump showed 150 MB in answers that waited for the
thread that was sending more. An append now counts until JRaft has handled its answer.

## Test

`AppendWindowTest` and `RaftMessagesTest` fail without the fix. The script that showed the bug held in six runs of six, one of them on two cores.

## Cost

While the room is full, each append to any follower waits a round trip. Speed was not measured.
