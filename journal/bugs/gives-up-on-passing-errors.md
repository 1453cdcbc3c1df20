# The follower exited on errors that pass

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A `lock_timeout` or a cancel ended it.

## Cause

Their codes were not among those that it waits out.

## Fix

They are now, as are a full disk, lack of memory, an I/O error and a read-only database. Its sessions turn `lock_timeout` off.

## Test

`FollowLinkTest.aCancelAndALockAreWaitedOut`.

## Cost

None known.
