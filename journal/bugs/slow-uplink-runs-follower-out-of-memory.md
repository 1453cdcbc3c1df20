# A node with a slow uplink ran out of memory on commits that it had given up

## Who found it

The tester of durability and consensus in 0.9.0, a model.

## How it showed

Four writers sent commits of 4.5 MB through a follower with 256 MiB, whose link to the leader carried 1 Mbit/s. It exited after 77 s.

## Cause

`Forwarder` stopped counting a flight when it answered `unknown_outcome`, though its bytes still waited in the link. Each resend added a copy.

## Fix

A flight that is given up takes room until its link has written or dropped it. Closing the link would have done too, but would also interrupt the node's blocks and fresh reads.

## Test

`LinkRoomTest.commitsThatWereGivenUpTakeRoomUntilTheyHaveLeft` was seen to fail first. `PeerNetworkTest.aSenderHearsOfEachMessageThatHasBeenWrittenOrDropped` checks that no room is lost when a link closes.

## Cost

Behind such a link, commits get `overloaded` until it has drained.
