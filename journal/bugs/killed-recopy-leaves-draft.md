# An interrupted new copy leaves its draft publication

## Who found it

A tester of the follower's fixes, a model.

## How it showed

After an interrupted `--recopy` and a plain start, the draft kept a table that was not followed. Once that lost its key, its updates were refused.

## Cause

Only the next publishing and `--drop` remove the draft, which came with [publishing one table at a time](autovacuum-starves-publication.md).

## Fix

The draft publishes nothing until the transaction that renames it, so it makes PostgreSQL refuse no update even if no follower ever starts again.

Each start also drops it. The killed follower's session waits on for its table, and keeps the draft locked meanwhile. Waiting for that would stall the new follower for as long as an index takes to build, so it follows, and tries again every two seconds.

## Test

`FollowLocksTest.theDraftOfAnInterruptedCopyRefusesNoUpdateAndGoes`

## Cost

One query at each start. A draft that belongs to another role stays until that role runs the follower. One that release 0.6.0 left still publishes until it is dropped.
