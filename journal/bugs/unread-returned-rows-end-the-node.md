# Unread answers to commits used up the direct buffers

## Who found it

The tester of staying up under load, a model.

## How it showed

Sixteen connections each sent 2,000 commits that returned 15 KB, and read slowly. The node ran out of direct memory and exited.

## Cause

`Backlog` counted at most 128 KiB of a connection's unsent bytes, and took the rest for a large answer with a share of its own. Many short answers have no share.

## Fix

It counts all unsent bytes but those for which the connection holds a share. Past the node's limit, the connections that have not moved for longest are closed, whatever kind of short message they hold.

## Test

`BacklogTest.allUnsentAnswersCountUnlessTheyHaveAShare`.

## Cost

A connection whose unread short answers alone pass a sixth of the heap is closed. The clients then send their open commits again, and get the first outcomes.
