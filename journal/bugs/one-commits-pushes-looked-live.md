# Groups looked live while one commit's pushes queued on a slow link

## Who found it

The tester of the fixes to views and clients, a model. Release 0.9.0 has the fault too.

## How it showed

A link dropped to 20 KB/s, and one commit gave each of 20 groups a push of 8 KB. The last group looked live for 8 s without that commit.

## Cause

The node wrote all the pushes at once, so its notices waited behind them. Both clients timed only a push whose `time` had advanced, which is the first push of each commit.

## Fix

Both clients also time the other pushes of that commit. They leave out that of a group which the node has called lagging, or one slow query would make all groups stale.
A later commit with the same `time` is still not timed, because the cluster's time can stand still.

## Test

Two cases in `liveness.json`, which both clients run: "a late push makes groups stale though the first push of its commit came in time", and the one after it.

## Cost

A false alarm costs one probe, during which groups are stale.
