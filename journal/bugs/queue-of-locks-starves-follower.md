# A queue of short table locks starved the follower

## Who found it

The tester of the follower's fixes, a model.

## How it showed

While three sessions took turns to lock a table, the first copy never began.

## Cause

The follower left PostgreSQL's queue before its turn, or gave up a lock as soon as it had it.

## Fix

While it holds no lock, it waits for one table without a timeout, and keeps that lock for its next try.

## Test

`FollowLocksTest.itGetsItsTurnAtATableThatIsNeverFree`

## Cost

Several tables that are always busy can still keep it waiting. Speed was not measured.
