# With a gap between pushes, old states were marked live in JavaScript

## Who found it

The tester of the client libraries, a model.

## How it showed

With `everyMs: 100` and a listener that took 250 ms, states 20 s old were marked live.

## Cause

The node may hold back the pushes of such a group, so the client never judged them late at all.

## Fix

They are judged like any other, less the gap that the group asked for. A false alarm costs one probe, as before.

## Test

"A push that is later than its gap allows is late", in `node/protocol/cases/liveness.json`.

## Cost

None.
