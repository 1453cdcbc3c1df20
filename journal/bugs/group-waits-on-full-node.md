# A second group waited in silence on a full node

## Who found it

The tester of the libraries, a model.

## How it showed

For 40 s the group had no state and no error, and the connection no cause, while another node had room.

## Cause

A client stays with a node that serves any of its groups, and a group with no state had nowhere to show the refusal.

## Fix

The refusal becomes the connection's cause. At the eighth in a row the client moves, if the node names others. After that it moves only at every 128th, so a cluster that is full everywhere is not churned.

## Test

The protocol case "a group that finds no room says so, and then takes the client to another node".

## Cost

The client's other groups are stale during the move, and may find the next node full too. Not measured.
