# A crowd of uploads over TLS was closed with no answer, or used up the buffers

## Who found it

A tester of the fixes to replicas and the client port, a model.

## How it showed

Of 4,000 clients that each sent 60 KB to a node with 256 MiB of heap, 979 and 3,004 were closed with no answer. Before [TLS records were counted](uncounted-bytes-of-stalled-connections.md), none was.
With 300 KB each, the direct buffers sometimes ran out, before and after that fix. That became certain with 8,000 clients and a node that was paused while they sent: 7,815 heard nothing.

## Cause

- The total for stalled connections closed them with no answer. But in a crowd it is the node that has not read on. A connection holds 48 KiB after its first record, before it
  ever waits for a share. Without TLS, connections that had been used before were cut in the same way: 1,249 of 4,000.
- A connection gave way in a task, and a thread runs its tasks only after it has read every socket that is ready. One such round over thousands of sockets took all the buffers.
- A refused connection kept what it had read for the 5 s that it lingers, and no total counted that.

## Fix

A connection that must give way gets `overloaded`, unless an answer is outstanding or its TLS handshake has not ended. So does a request that loses its share while it is still arriving.
A refusal removes the decoders, which frees their buffers, and what still comes is dropped without being decrypted. A thread lets its connections give way after each read.

The refusal and the freeing alone left the second form as it was. With all three, 16,000 clients of a paused node took at most 144 MiB of the 256.

Counting a waiting request's record among the beginnings was not tried, since a connection could be cut before it waited. Moving the part of a record to a smaller buffer was left out:
it would add a copy to most reads, and about as many requests succeed without it as in 0.5.0 (622 to 835 of 4,000, against 780), because the memory for queries refuses the rest.

## Test

Six tests in `BacklogTest`, from `aRequestThatMustGiveWayIsRefusedAndFreed` to `theTotalHoldsWhileAThreadReadsManySocketsWithNoPauseForItsTasks`. Each fails without the fix.

## Cost

Each read looks at one more queue. Speed was not measured. A connection that gives way keeps its socket for up to 5 s longer.
One that sends a request before the last is answered may still be closed with no answer.
