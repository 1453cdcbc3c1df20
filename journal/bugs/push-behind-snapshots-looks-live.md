# A group looks live behind other groups' snapshots

## Who found it
A tester of the last fixes to views and notices of lag, a model.

## How it showed
A link dropped to 20 KB/s, and its console opened 20 more groups of 8 KB. A commit changed an older group, which looked live without it for 7 to 8 s. Release 0.9.0 has the bug too.

## Cause
The JavaScript client doesn't time a first snapshot, and the node's notices wait behind it. The Java client's code does the same, but was not run.

## Fix
**None; it is still a known issue.** It was found shortly before the release, and no fix was tried.
The window in `Receipts` could shrink while a connection is idle. Or the client could probe once snapshots have been arriving for 1.5 s, and turn stale if the answer is late.

## Test
`testing/known-issues/clients/push-behind-snapshots-looks-live.js` shows the bug.
