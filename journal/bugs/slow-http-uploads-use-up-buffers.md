# Slow uploads of mixed sizes use up the direct buffers

## Who found it

The tester of the fixes to the leader's heap, the follower and the client port, a model.

## How it showed

5,000 clients sent slow HTTP commits of mixed sizes to a node with 128 MiB of heap, or 10,000 to one with 256 MiB. It answered nobody until they had gone. Release 0.6.0 does so too.
With 12,000 clients and 512 MiB, it was still silent a minute after they had left, since the JVM waits about half a second before each allocation fails.

## Cause

The port counts the bytes of requests before it reads on, but the memory behind those bytes was far larger, in two ways.

- Netty's adaptive allocator keeps the room of each size of buffer apart. With 40 MiB held in buffers whose size changed from 2 to 16 KiB over time, it took 136 MiB, and the pooled allocator 60.
  Our first guess was that a few long-lived buffers pin whole chunks. But with a steady mix of sizes the two took 42 and 44 MiB.
- Each part of a body kept the whole buffer of its read, which may be many times its size.

## Fix

Clients' connections use the pooled allocator, and a part of a body that must wait is copied to a buffer of its size.
The allocator alone was enough for both crowds, in one run each: no allocation failed, where 9 and 101 had.

The limits are still separate totals, and not one account. They come to about four fifths of the direct memory, so a crowd that fills all of them at once could still make allocations fail.

## Test

`BuffersTest.theRoomThatBuffersOfOneSizeLeaveServesThoseOfAnother` and `BacklogTest.aBodyThatArrivesInShortReadsDoesNotKeepTheirBuffers`.

## Cost

One more copy of an HTTP body that is over 8 KiB or comes in several reads. Taking and freeing a buffer took 68 and 93 ns in two runs, against 29 and 45 ns with the adaptive allocator. No node was timed.
