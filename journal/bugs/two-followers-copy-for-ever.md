# Two followers voided each other's copy

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

With a short `idle_session_timeout`, they took the lock by turns, and no copy ended.

## Cause

The session with the lock was idle during the copy.

## Fix

[That session keeps talking](waits-for-its-own-ghost.md), and sets its own timeout. If it is lost, the copy's connections end with it.

## Test

`FollowLinkTest.aSlowCopyKeepsItsLock`.

## Cost

None known.
