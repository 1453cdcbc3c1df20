# A connected client never heard of new nodes

## Who found it

The tester of the clients, a model.

## How it showed

Two of three voters were replaced, and then the client's own node stopped. The client dialled the three old addresses for good.

## Cause

A node named others only until it had named any.

## Fix

A node looks for news every 5 s for each node that the client knows, and before it says `stopping`. The news goes in an `alive`, which older clients read too.

## Test

`SessionTest.aClientHearsOfNewNodesBeforeItsOwnStops`, and `HintsTest.aClientHearsOfEachNodeThatJoins`.

## Cost

In a large cluster, a client with no `near` key gets a new draw of nodes about every 80 s.
