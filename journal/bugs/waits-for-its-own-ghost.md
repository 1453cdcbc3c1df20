# The follower waited hours for its own dead session

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

After a link died in silence, it said that another follower was at work.

## Cause

The dead session kept the advisory lock until TCP's keepalive ended it.

## Fix

That session has an `idle_session_timeout` of 30 s, and `Sessions` asks a question on it every 2 s. All sessions also get short keepalives, and a `wal_sender_timeout` of at most 60 s.

## Test

`FollowLinkTest.aSessionThatHasFallenSilentLosesTheLock`.

## Cost

A follower that is paused for 30 s loses its lock, and a copy under way starts again.
