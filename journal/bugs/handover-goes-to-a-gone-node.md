# A handover dialled a retired node

## Who found it

A tester of the fixes to the clients, a model.

## How it showed

The first node in a console's hints was retired, and 25 s later its own node was stopped. The console was stale for a whole first evaluation, 3 to 6 s. Release 0.9.1 has the bug too.

## Cause

A node told its clients of other nodes only if one was new to them, and a handover tries only the first.

## Fix

Before `stopping`, a node sends the current order if it differs from the last that it sent.

## Test

`SessionTest.aNodeThatHasGoneIsNamedLastBeforeAClientsOwnStops`.

## Cost

One more short message for each client of a stopping node. A handover is still given up if its node has died too recently for the cluster to know.
