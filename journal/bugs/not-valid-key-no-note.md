# Some foreign keys gave no edge and no note

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A key that was `NOT VALID`, or declared on partitions, was left out in silence.

## Cause

The catalog's query dropped them before the mapping saw them.

## Fix

The default mapping names each.

## Test

`FollowTest.unusualKeysAndValuesAreFollowed`.

## Cost

One query for each table when a default mapping is made.
