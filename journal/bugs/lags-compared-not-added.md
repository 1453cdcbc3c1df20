# A group could be seconds old and not be told that it lagged

## Who found it

A fault test once saw a live console lack a change of 3.9 s. The tester of the whole cluster under faults, a model, found this cause by reading.

## How it showed

It was never seen again on real processes, so it is not known that this was the cause then. With stepped threads, a group that was 1.5 s old got no notice.

## Cause

The node's lag, the group's and the connection's were each compared with a second, though a commit goes through them in turn.

## Fix

They are added. The first 300 ms of the node's are left out, since a healthy node reads that much between two questions to the leader.

## Test

`WatchTest.theLagsOfTheNodeTheGroupAndTheConnectionAddUp`.

## Cost

Groups on a slow link or a busy node are marked stale sooner.
