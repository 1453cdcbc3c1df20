# A damaged first checkpoint halted a small voter once

## Who found it
The tester of replication and storage, a model.

## How it showed
The voter said that its log held everything, and then halted with "the graph is closed".

## Cause
It closed its empty graph to make room for the checkpoint, and then replayed the log into that.

## Fix
A new empty graph takes the closed one's place.

## Test
`RestartTest.aSmallVoterWhoseFirstCheckpointIsDamagedStartsFromItsLog`.

## Cost
None.
