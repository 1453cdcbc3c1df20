# At feature level 2, one statement ran all voters out of heap

## Who found it
It is what remained of [the write that filled every heap](cypher-write-fills-every-heap.md), which the tester of what a commit does, a model, found.

## How it showed
During an upgrade from 0.3.0, one commit of 0.5 MB ended the voters, the upgraded ones too.

## Cause
The budget of a Cypher write counts memory only from level 3.

## Fix
At level 2, the node that takes a commit first runs its statements on a snapshot, with that level's meaning and a later level's budget. If they run out of memory, the commit [waits for the upgrade](level-two-guard-disagrees-with-read.md).
Judging by the text was rejected. It would have to hold back every `MATCH` and every nested loop.

A node of 0.3.0 still passes such a commit on, and nothing in this release can help then. A voter that refused the entry would differ from one of 0.3.0 that has the heap to apply it.

## Test
`UpgradeCheckTest.atLevelTwoOnlyAStatementThatOutgrowsTheHeapWaits`.

## Cost
At level 2, each statement runs once more, one at a time on the thread that decodes it. The trial uses no index that the node lacks, and may miss the latest commits. So it lets a statement through that runs out of steps there first.
