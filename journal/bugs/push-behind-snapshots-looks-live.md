# A group looks live behind other groups' snapshots

## Who found it
A tester of the last fixes to views and notices of lag, a model.

## How it showed
A link dropped to 20 KB/s, and its console opened 20 more groups of 8 KB. A commit changed an older group, which looked live without it for 7 to 8 s. Release 0.9.0 has the bug too.

## Cause
The JavaScript client doesn't time a first snapshot, and the node's notices wait behind it. The Java client's code does the same, but was not run.

## Fix
Both clients now probe once 2 KiB have come, and half a second has passed, with no push that was seen to be in time. Groups turn stale if the answer is 1.5 s overdue. Counting all messages covers results, feeds and modifies too.
A smaller window on the node was not tried, since it would not help clients of older nodes.

## Test
The protocol cases "a group turns stale behind the first snapshots of others" and "a long result on a quick link costs one probe, and leaves groups live".

## Cost
At most two short requests a second, from a client that has groups and receives much else.
