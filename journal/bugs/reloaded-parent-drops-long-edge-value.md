# An edge lost a long value when its parent was reloaded

## Who found it

The tester of the follower's fixes, a model.

## How it showed

A parent was emptied and filled with triggers off, and its join rows were updated, all in one batch. The edges came back without their long text.

## Cause

[The check of deleted rows](parent-reloaded-loses-edges.md) took every join row in the batch as having let go of its ends, also one that was only updated.

## Fix

Only deleted join rows count, so the follower stops.

## Test

`FollowEdgesTest.anUpdatedJoinRowStillRefersToAParentThatIsReloaded`.

## Cost

None.
