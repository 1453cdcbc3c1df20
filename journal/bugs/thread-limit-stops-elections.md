# Voters at their limit on threads elected no leader

## Who found it
A tester of [an earlier fix](thread-limit-ends-a-node.md), a model.

## How it showed
Two followers could start no thread for five seconds, and their leader was killed. They took no commit in the next 45 s, though the limit had been lifted.

## Cause
JRaft's scheduler starts its thread when a new leader sets its first heartbeat. The error left that voter half way into office.

With that mended, the voters' logs showed a second late thread. Each heartbeat runs on a static pool of JRaft's, which loses a task if it can't grow. A lost heartbeat sets no timer for the next.

## Fix
The scheduler starts its thread with the voter. The static pool has no setting, so it is given no threads, and hands every task to a pool of ours that always has one.

## Test
`TimerPluginTest.soHasTheSchedulerOfALeadersHeartbeats` and `ThreadLimitTest.aLeadersHeartbeatStillRuns` failed without the fix. On real processes, the voters now elect a leader and commit while the limit lasts.

## Cost
A follower keeps two more idle threads, and we reach into one more private field of JRaft.
