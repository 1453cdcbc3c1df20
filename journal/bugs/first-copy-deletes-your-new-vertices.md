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

A client that deleted one of the copy's vertices and added one of its own left the count as it was, and lost its vertex.
So release 0.10.0 drops the counts. The copy's [job](../jobs.md) reserves its labels, and whatever lies there is the copy's. An interrupted copy of an earlier release had no reservation, and is replaced only with `--recopy`.

## Test
`FollowEdgesTest`: `aFirstCopyKeepsTheVerticesThatCameWhileItWaited`, `noClientWritesAmongTheRowsOfAnInterruptedCopyInSteps` and `aCopyInStepsThatIsNoLongerReservedIsReplacedOnlyOnRequest`.

## Cost
Clients can't write under those labels until the copy is whole or abandoned.
