# A dead stream was never noticed

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

The replication connection alone died in silence, and nothing applied any more.

## Cause

The driver reads it with no timeout.

## Fix

`Sessions` asks on the main connection whether the server still has the others, and closes those that it has not.

## Test

`FollowLinkTest.aStreamThatDiesInSilenceIsReplaced`.

## Cost

One small query every 2 s.
