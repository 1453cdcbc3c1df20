# At feature level 2, one statement can run all voters out of heap

## Who found it
It is what remains of [the write that filled every heap](cypher-write-fills-every-heap.md), which the tester of what a commit does, a model, found.

## How it showed
During an upgrade from 0.3.0, one commit of 0.5 MB ends the voters, the upgraded ones too.

## Cause
The budget of a Cypher write counts memory only from level 3.

## Fix
**None; it is still a known issue.** A voter that refused the entry would differ from one of 0.3.0 that has the heap to apply it. It ends with the upgrade.

The node that takes the commit can't tell either: the memory depends on the graph at the commit's place in the log, and a node of 0.3.0 passes it on unchecked.

## Test
`testing/known-issues/upgrade/level-two-statement-ends-voters.js` shows it. It needs a build of 0.3.0.

## Cost
None.
