# A message outside any transaction stalled the follower

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

After `pg_logical_emit_message(false, ...)`, earlier transactions didn't reach the graph until the next commit to a followed table.

## Cause

Any message but a commit was taken for the middle of a transaction.

## Fix

The decoder tracks begin and commit.

## Test

`FollowHistoryTest.aMessageOutsideATransactionHoldsNothingBack`.

## Cost

None.
