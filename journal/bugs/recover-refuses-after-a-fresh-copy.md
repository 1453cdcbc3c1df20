# `recover` refuses a replica that has copied the graph afresh

## Who found it
A tester of the fixes to recovery, a model.

## How it showed
A replica was down while the voters went on. It then took a copy of the graph, and kept its old files in `before-copy-1`.
Given only that replica's folder, `recover` said that the two "can't be compared", changed nothing, and exited with 3. Release 0.9.0 recovers it.

## Cause
`recover` [no longer assumes](recover-drops-a-fork-in-silence.md) that a checkpoint holds a folder behind it, and asks for digests that prove it. A copy brings no earlier digests.

## Fix
**None; it is still a known issue.** It was found shortly before the release. The manual says when `--choose` is right.

To assume it again for a replica's own kept folder would be wrong. A replica whose voters were put back to a snapshot also takes a copy, and its kept folder then has the lost commits.
A proof must come from the node that sends the copy. It could send its digests too, or look the replica's old head up in them. Either changes the protocol between nodes,
and must work beside nodes of 0.9.0, which keep no digests. Neither was tried.

## Test
`testing/known-issues/recovery/recover-refuses-after-a-fresh-copy.js` shows the bug.

## Cost
Such a recovery needs `--choose`, so the operator has to judge what the command can't prove.
