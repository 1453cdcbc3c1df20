# One subject filled a small node's room for commits

## Who found it

The tester of the fixes to the leader's heap, the follower and the client port, a model.

## How it showed

With 640 MiB of heap, four tabs of one user each sent commits of 7 MB, and 69 of 282 small commits of others got `overloaded`. No release had this bug.

## Cause

[The node's room](flood-of-commits-kills-the-leader.md) now follows its heap, and a subject's share of it was still a fixed 32 MiB.

## Fix

A subject gets half of the room, but at least the 16 MiB of one request. A tester of that fix, a model, showed that the largest commit is a little longer once encoded, and was refused for ever. So a subject's only commit is always admitted.

The share counts on each node, and the leader's room for all nodes together, so one subject with tabs on several nodes could still fill it. Since 0.9.2, commits of up to 64 KiB have 4 MiB in `Forwarder` that larger ones can't take. A batch or a flight is refused as a whole, so a large commit now travels alone.

**One form remains a known issue.** Such a subject can still get the commits of over 64 KiB of others refused. To try: have the leader count each subject's pending bytes.

## Test

`CommitQuotaTest.onASmallNodeASubjectLeavesRoomAndCanSendTheLargestCommit`. `LinkRoomTest.largeCommitsLeaveRoomForSmallOnesEvenOfTheSameNode` was seen to fail without the reserve. `testing/known-issues/tenants/one-subject-on-three-nodes.js` shows what is left.

## Cost

With under 2 GiB of heap, a subject's own commits get `overloaded` sooner.
