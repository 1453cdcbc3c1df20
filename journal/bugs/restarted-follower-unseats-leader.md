# A leader resigned to a follower that was replaying its log

## Who found it
A tester of the fixes to replication, a model.

## How it showed
A follower restarted and replayed a large stage, and the leader was killed meanwhile. After 5 s the new leader resigned, and commits were
refused until the replay ended.

## Cause
That of [the busy follower](busy-follower-unseats-leader.md), with no slow machine.

## Fix
The same.

## Test
`BusyVoterTest`.

## Cost
None of its own.
