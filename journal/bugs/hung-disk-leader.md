# A leader on a frozen file system kept office

## Who found it
The tester of replication and storage, a model.

## How it showed
No commit was answered for the whole freeze, and every node said that it was ready.

## Cause
The apply thread hung in a store to a mapped file. The check for a stalled disk waited for that thread to pass the log, and a leader with
entries to apply counted as busy for ever.

## Fix
A follower that is ahead of a leader which makes no progress counts as not served, so [the leader
resigns](unreachable-leader-keeps-office.md). And one entry is an excuse for a minute at most, after which nodes are not ready.

## Test
`LivenessTest.aLeaderThatAppliesNothingWhileItsFollowersDoResigns` and `nodesAreNotReadyOnceOneEntryHasTakenAMinute`. In the script, commits
paused for 6.2 s (one run).

## Cost
A leader resigns if its followers finish one slow entry over 5 s before it does.
