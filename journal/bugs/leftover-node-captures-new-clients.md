# A node left over from before a restore ruined new clients for good

## Who found it

The tester of the libraries, a model.

## How it showed

Half of the new clients that named both a leftover replica and the restored voter could never commit.

## Cause

The replica refused every request, but still greeted with the old cluster's id, and a client keeps to the first id that it hears.

## Fix

A node that has found another cluster at a voter's address refuses the WebSocket handshake, as one that has joined no cluster does. That also serves clients of 0.3.0. Letting a client forget an unused id was rejected, since a commit in flight already binds it.

## Test

`HintsTest.aNodeWhoseClusterHasBeenReplacedGreetsNobody`.

## Cost

Not measured. A client that connects in the seconds before the node finds the new cluster is still caught.
