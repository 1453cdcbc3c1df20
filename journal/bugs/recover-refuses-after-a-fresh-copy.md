# `recover` refuses a replica that has copied the graph afresh

## Who found it
A tester of the fixes to recovery, a model.

## How it showed
A replica was down while the voters went on. It then took a copy of the graph, and kept its old files in `before-copy-1`.
Given only that replica's folder, `recover` said that the two "can't be compared", changed nothing, and exited with 3. Release 0.9.0 recovers it.

## Cause
`recover` [no longer assumes](recover-drops-a-fork-in-silence.md) that a checkpoint holds a folder behind it, and asks for digests that prove it. A copy brought no earlier digests.

## Fix
[The sender's digests come with the copy](vouched-folder-was-the-last-copy.md). The replica also notes what they proved, so `recover` needs no `--choose` after those digests have made way for newer ones.

To assume it again for a replica's own kept folder would be wrong. A replica whose voters were put back to a snapshot also takes a copy, and its kept folder then has the lost commits.

## Test
`ComparedFoldersTest.aCopyProvesThatItHoldsTheFilesThatItReplaces`.
`testing/known-issues/recovery/copy-brings-too-few-digests.js` shows what is left.

## Cost
If the sender's digests don't reach back to the replica's revision, `recover` still asks the operator.
