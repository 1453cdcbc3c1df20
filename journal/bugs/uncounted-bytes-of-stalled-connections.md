# Stalled connections held bytes that no total counted

## Who found it
A model that tested [the total for stalled connections](stalled-connections-exhaust-buffers.md). The third form was found by the model that fixed the others, by reading.

## How it showed
A node with a heap of 128 MiB ran out of direct buffers, and dropped a bystander:

| Each connection stalled | Connections |
| --- | --- |
| within a TLS record | 7,600 |
| within a request that came in the same read as the end of the one before | 11,700 |
| after 20 bytes of a WebSocket message, which came right behind one of 60 KB | 2,000 |

## Cause
`ReadControl` counted from zero at the end of each request, and saw only what TLS had decrypted. It also counted bytes, while a decoder keeps their whole buffer.

## Fix
The decoders tell what they keep. `Tls` and `FrameDecoder` are subclasses of Netty's. Its HTTP codec is final, so `HttpReads` watches how far that has consumed
each buffer. A short request that has come in part counts with the spare room of its read's buffer, and the start of a frame moves out of a buffer that is far too large.

Lowering a buffer's capacity was not tried, since Netty's allocator need not free anything for it. An HTTP decoder and encoder in place of the codec would have
needed their own handling of `HEAD` and of the handshake.

## Test
`BacklogTest`, which cuts the reads at every pair of places in two requests. So it also notices if Netty's decoder stops consuming the buffer that it is given.

## Cost
One more handler for HTTP, and a small copy when a read ends early in a frame. Speed was not measured. Stalled connections count for more, so they are closed somewhat sooner.
That included an upload that waits for its turn with part of a TLS record, which [now gets `overloaded`](waiting-tls-uploads-are-cut.md).
