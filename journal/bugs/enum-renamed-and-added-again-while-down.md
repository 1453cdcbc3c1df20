# An enum's name passed to another value unseen

## Who found it

The tester of a fix to the follower, a model.

## How it showed

While the follower was down, a value was added, used and renamed, and its first name was added again. The graph kept the first name.

## Cause

The stream has only the name, and the catalog had a value of that name.

## Fix

The bookmark lists the values that the stream may not have reached. The follower stops if a row has such a value whose entry is newer than the row's transaction, and another such value is newer too. One alone proves nothing, since a long transaction may use a value that was added after it began.

It compares transactions' numbers, which is the order of their first writes. A migration that wrote before the row's transaction, and renamed after it, still passes.

## Test

`FollowSchemaTest.anEnumsNameThatHasPassedToAnotherValueStopsItAndNewValuesDoNot`.

## Cost

The bookmark has a new property, `unreached`, which earlier releases ignore. A transaction that stays open while two values are added, and then uses one, can stop the follower needlessly.
