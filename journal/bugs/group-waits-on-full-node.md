# A second group waited in silence on a full node

## Who found it

The tester of the libraries, a model.

## How it showed

For 40 s the group had no state and no error, and the connection no cause, while another node had room.

## Cause

A client stays with a node that serves any of its groups, and a group with no state had nowhere to show the refusal.

## Fix

The refusal becomes the connection's cause. A move after eight refusals was tried, and [undone](new-group-evicts-live-ones.md).

## Test

The protocol case "a group that finds no room says so, and costs the other groups nothing".

## Cost

The group waits for room on its node, even if another has some. Not measured.
