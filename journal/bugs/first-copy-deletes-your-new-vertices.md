# A first copy deleted a client's new vertices

## Who found it
The tester of the connectors and tools, a model.

## How it showed
A client put a vertex under a mapped label while the follower waited for its slot. The copy deleted it.

## Cause
The copy checked that its labels were unused, made the slot, and then deleted all under them.

## Fix
Without `--recopy` it deletes only under the labels that an earlier copy may have written.
A copy in steps has claimed its labels by then, so its next start still deleted the vertices. Each step now also counts in the bookmark what it has written or deleted under each label.
The next attempt keeps the vertices of a label that no step has written. For any other it compares the count with the graph's before each page of deletes, and stops at a surplus. Its claim is guarded on those counts, since a dead process may have a step on its way.
A client's vertex that the copy has overwritten is counted as the copy's. An interrupted copy of an earlier release has no counts, and is deleted whole.

A client that deletes one of the copy's vertices and adds one of its own leaves the count as it was, and loses its vertex. `testing/known-issues/connectors/swapped-leftover-is-deleted.js` shows that.
A sum of the ids' hashes in the bookmark would show the swap. It has not been tried. It would also stop the copy after a mere delete, and it needs a listing of the whole label before the first delete, which some labels don't allow.

## Test
`FollowEdgesTest`: `aFirstCopyKeepsTheVerticesThatCameWhileItWaited`, `aCopyInStepsThatStartsAgainKeepsWhatCameBeforeItsFirstStep` and `aCopyInStepsThatStartsAgainDeletesOnlyWhatItHadWritten`.

## Cost
A copy that starts again counts a label once for each page of deletes. The pages were [too small at first](restarted-copy-miscounts-a-second-label.md).
