# The total for stalled connections closed the wrong ones

## Who found it

A tester of the fixes to the client port, a model.

## How it showed

Under TLS, prompt clients were closed and the socket threads spun. Without it, a thousand idle connections got one paused reader closed.

## Cause

Both came with [that total](stalled-connections-exhaust-buffers.md), and were never released. TLS kept a closed connection's bytes for 3 s, so they were counted again. And nothing counted a connection again when its socket took the rest of an answer.

## Fix

A connection gives way below TLS. While bytes are unsent, an empty write behind them tells when they have gone.

## Test

`HttpConnectionTest.answersThatHaveLeftNoLongerCount` and the test after it.

## Cost

A connection that gives way gets no goodbye from TLS.
