# The JSON of pushes ended a node

## Who found it

A tester of the core, a model.

## How it showed

On a heap of 256 MiB, twelve consoles each opened a view of 8 MB of text that JSON escapes. Twenty views of 14 MB of plain text ended the node at the next commit.

## Cause

Every thread could encode up to 64 MiB at once, in two copies, and nothing counted them. A lane then copied the push into a buffer that doubled for the last two bytes, and kept that until its next push.

## Fix

Encoding and copying are charged to the room for messages, and bulky ones take turns. The lane's buffer is made at the right size, and dropped once the push is sent.

A first version gave the job in turn only the room that views had left. `TightRoomTest` showed that a full node then ended groups that it had served before. So that job is assured of twice the largest result.

## Test

`SmallHeapTest`.

## Cost

Results of over a 128th of the heap are encoded one at a time, and a socket thread may wait for that. This was not timed.
