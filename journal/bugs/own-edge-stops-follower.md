# A user's own edge stopped the follower

## Who found it

The tester of a fix to the follower, a model.

## How it showed

A row was deleted at which the user had an edge of a mapped type. The follower said that a foreign key did not hold.

## Cause

It took every edge of that type for a row's.

## Fix

Before it stops, it asks PostgreSQL whether a row stands behind the edge. Marking the follower's edges was rejected, since existing copies have no marks and queries would see them.

## Test

`FollowEdgesTest.theUsersOwnEdgesOfAMappedTypeGoWithADeletedRow`.

## Cost

One query for each such edge. PostgreSQL answers for the present, so a key that was broken with triggers off, and mended before the follower came to it, no longer stops it. The edge is then absent from the delete until its row next changes, which is in the same backlog.
