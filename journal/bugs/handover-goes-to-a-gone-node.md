# A handover dialled a retired node

## Who found it

A tester of the fixes to the clients, a model.

## How it showed

The first node in a console's hints was retired, and 25 s later its own node was stopped. The console was stale for a whole first evaluation, 3 to 6 s. Release 0.9.1 has the bug too.

## Cause

A node told its clients of other nodes only if one was new to them, and a handover tries only the first.

## Fix

Before `stopping`, a node sends the current order if it differs from the last that it sent. That alone did not mend the case, since the nodes still named the retired one after 25 s. Why they keep it so long was not traced.
So in both clients a forerunner that is lost before its greeting now tries the next node, up to eight times. A first try of that failed, since a client doubts all hints once its first has failed. A further dial now takes a hint even so, if there is nothing else.

## Test

`SessionTest.aNodeThatHasGoneIsNamedLastBeforeAClientsOwnStops`, and the protocol case "a forerunner that is not greeted tries the next node", which was seen to fail in JavaScript only.

## Cost

One more short message for each client of a stopping node. A gone node that stays silent, instead of refusing the connection, still uses up part of the time for a handover.
