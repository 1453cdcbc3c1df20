# An enum inside a composite kept its old name

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A value was added, used inside a composite or a range, and renamed while the follower was down. The graph kept the old name.

## Cause

Only the names in a column of an enum, or of an array of one, were checked.

## Fix

A new value that [has been renamed](enum-renamed-under-open-transaction.md) stops the follower if its enum is inside such a type.

## Test

`FollowSchemaTest.anEnumsOldNameDoesNotHideInAComposite`

## Cost

It stops even if no row used the old name.
