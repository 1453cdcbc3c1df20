# A new partition made an earlier TRUNCATE look partial

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

The follower stopped after a whole table was truncated and then got a partition.

## Cause

It compared the `TRUNCATE` with the partitions of a catalog that was ahead of the stream.

## Fix

A partition doesn't count until the stream has a row of it, or has passed the snapshot in which it was found. The bookmark keeps those, so a restart agrees.

## Test

`FollowPartitionsTest.ordinaryWorkOnPartitionsIsFollowed`.

## Cost

The bookmark's property `unreached`.
