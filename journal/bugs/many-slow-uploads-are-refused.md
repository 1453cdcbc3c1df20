# Hundreds of slow uploads are refused or closed

## Who found it
It is what remains of [the slow uploads that closed each other](slow-uploads-end-each-other.md), which a model found by reading.

## How it showed
800 clients each send a commit of 100 KB over 25 s, to a node with 256 MiB of heap. Some get `overloaded`, and some are closed while they are still sending. 300 all commit.

## Cause
Once slow requests fill a sixth of the heap's limit, each needs one of two shares to go on, and loses it, with its connection, after 10 s.

## Fix
**Only in part; it is still a known issue.** [Slow uploads no longer take each other's shares](uploads-refuse-each-other.md), so all 800 are read to their end. But they then end together, and in three of four runs some got `overloaded` because too many commits were waiting. They don't fit. The 800 hold 80 MB just before they end, in buffers that may have twice the room, of the 256 MiB of direct memory that all answers and requests share.
Raising the marks until they pass would take the room that [keeps prompt requests moving](slow-uploads-stall-medium-requests.md), and 1,000 would fail as before. That was only worked out, and not run.

To try: keep the bytes of slow uploads on disk. Or reserve an HTTP request's announced length before reading it, so that those that wait hold nothing. Then a client could reserve room
and send no bytes, and a WebSocket's fragments announce no length.

## Test
`testing/known-issues/staying-up/many-slow-uploads-are-refused.js` shows it.

## Cost
None.
