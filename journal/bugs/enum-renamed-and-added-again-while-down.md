# An enum's name passed to another value unseen

## Who found it

The tester of a fix to the follower, a model.

## How it showed

While the follower was down, a value was added, used and renamed, and its first name was added again. The graph kept the first name.

## Cause

The stream has only the name, and the catalog had a value of that name.

## Fix

The bookmark lists the values that the stream may not have reached. If a column has two such values, [the rows decide](migration-undone-still-unseen.md). The first fix compared transactions' numbers instead, which was wrong in both directions.

## Test

`FollowSchemaTest.anEnumsNameThatHasPassedToAnotherValueStopsItAndNewValuesDoNot`.

## Cost

The bookmark has a new property, `unreached`, which earlier releases ignore.
