# A stopping node's consoles go stale if the next node has little to spare

## Who found it

A model, which [timed rolling restarts](../handover.md). The second form is what [a later fix](forerunner-takes-the-consoles-place.md) left.

## How it showed

At full size on a crowded machine, consoles were stale for up to 3.5 s as one node stopped, and 7.8 s as the next did.
With 50 consoles and room for just 50 groups on the next node, 22 were stale for 1.3 to 2.1 s.

## Cause

A stopping node serves its consoles for 4 s more. A busy node may need longer to evaluate their groups.
A handover also has each group twice on the next node for a moment, so a node with no spare room refuses some. Why those then wait for over a second was not traced.

## Fix

**None; it is still a known issue.** The handover was the attempt at the first form, and meets its target only where the other nodes have time to spare.

## Test

`busy-node-outlasts-a-handover.js` and `handover-to-a-node-with-just-room.js` in `testing/known-issues/clients` show the two forms. The first has costly groups on one core in place of a full load.
