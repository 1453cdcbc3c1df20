# An enum in a multirange kept its old name

## Who found it

The tester of the follower's fixes, a model.

## How it showed

A value that was added, used and renamed while the follower was down kept its first name in the graph.

## Cause

The catalog query saw that an enum was inside a composite or a range, but not a multirange.

## Fix

It counts multiranges too.

## Test

`FollowSchemaTest.anEnumsOldNameDoesNotHideInAMultirange`

## Cost

Such a rename stops the follower.
