# One subject filled a small node's room for commits

## Who found it

The tester of the fixes to the leader's heap, the follower and the client port, a model.

## How it showed

With 640 MiB of heap, four tabs of one user each sent commits of 7 MB, and 69 of 282 small commits of others got `overloaded`. No release had this bug.

## Cause

[The node's room](flood-of-commits-kills-the-leader.md) now follows its heap, and a subject's share of it was still a fixed 32 MiB.

## Fix

A subject gets half of the room, but at least the 16 MiB of one request.

## Test

`CommitQuotaTest.onASmallNodeASubjectLeavesRoomAndCanSendTheLargestCommit`.

## Cost

With under 2 GiB of heap, a subject's own commits get `overloaded` sooner.
