# The stop for a renamed enum value was forgotten

## Who found it

The second tester of the follower's fixes, a model.

## How it showed

After the old name was added again, a restart stored it for rows that had the new one.

## Cause

That stop was not among those that are kept, though its cause can vanish.

## Fix

It is kept.

## Test

`FollowSchemaTest.aChangeThatWasUndoneWhileTheFollowerWasAwayStopsIt`.

## Cost

None.
