# Thousands of stalled connections ended a node

## Who found it
A model that fixed the accounts of memory, by reading.

## How it showed
On a heap of 128 MiB, some hundreds of WebSockets that asked for answers of 60 KB and read none made the node exit. About 2,000 such HTTP connections, or 7,000 that stopped within a request of 15 KB, used up its direct buffers, and it dropped everyone else.

## Cause
Only answers over 64 KiB and requests over 16 KiB had a total.

## Fix
After each read and flush, a connection that still holds bytes counts them in the node's `Backlogs`. Past a sixth of the heap's limit, the connection that was counted longest ago must give way.
It looks again on its own thread, and closes only if it has not moved since, so no timer has to keep the counts fresh. Nothing is refused, and so a prompt client never notices.

Limiting connections by the heap was rejected, since at their worst case 8 GiB would allow far fewer than the 40,000 that it serves. Counting these bytes with the large answers was rejected too: a few slow large readers would then close consoles that hold little.

Part of a TLS record, and the start of a request that came in the same read as the end of the one before, [were counted only later](uncounted-bytes-of-stalled-connections.md).
Counting the whole last read instead was rejected without a trial, since idle connections that hold nothing would then be closed.

## Test
`HttpConnectionTest.unsentShortAnswersHaveATotalAndThoseThatAreBeingReadGoLast` and `stalledShortRequestsHaveATotalAndWholeOnesLeaveIt`.

## Cost
One more handler in each pipeline, and a lock for connections that hold bytes. Speed was not measured. Stalled consoles that together hold over a sixth of the heap must connect again.
