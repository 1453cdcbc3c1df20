# One start against a standby stopped the healthy follower for good

## Who found it

The tester of the follower's fixes, a model.

## How it showed

The stray found no slot, and kept that stop in the bookmark. The real follower exited at its next reconnect.

## Cause

The first form of kept stops kept all of them, also those that say more about the process than about the graph. No release had this.

## Fix

Only a stop whose cause may vanish is kept: a change of schema, or a shorter log under a bookmark with no proof. A standby counts as a passing fault.

## Test

`FollowEdgesTest.aStopThatEachStartCanJudgeIsNotKept`.

## Cost

None.
