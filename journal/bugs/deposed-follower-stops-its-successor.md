# A paused follower stopped the one that had taken over

## Who found it

The tester of the follower's fixes, a model.

## How it showed

It woke, read its successor's later graph, concluded that a foreign key did not hold, and kept that stop.

## Cause

Its reads didn't check where the bookmark was, and [every stop was kept](stray-follower-stops-the-real-one.md). No release had this.

## Fix

That stop is no longer kept. Before any stop that isn't, the follower reads the bookmark, and starts again if another has moved it.

## Test

`FollowEdgesTest.aStopThatEachStartCanJudgeIsNotKept` covers the keeping. The race itself was checked only with the tester's script.

## Cost

None.
