# A large TRUNCATE and reload never applied

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

With `wal_sender_timeout = 5s`, PostgreSQL ended the stream at the same transaction each time.

## Cause

While the follower listed the label, the only thread that answers PostgreSQL waited for room.

## Fix

That thread sends its status each second while it waits.

## Test

`FollowLargeTest.postgresHearsFromAFollowerThatWaitsForTheGraph`.

## Cost

None known.
