# Values that were read back made a commit too large

## Who found it

The tester of the follower's fixes, a model.

## How it showed

An update of 36 MB to rows with other large values stopped the follower at a stage's limit.

## Cause

To see whether a row fitted, the follower read its unchanged values back, and then wrote them again.

## Fix

It reads nothing back, since [a value is cut by its own size](cut-value-stays-cut.md).

## Test

`FollowLargeTest.anUpdateDoesNotWriteOtherLargeValuesAgain`

## Cost

Speed was not measured.
