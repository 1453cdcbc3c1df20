# Small deletes were merged into a commit that was too large

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A backlog of 300 deletes of 1 MB rows stopped the follower at each start.

## Cause

A batch is cut by its own size, and a delete is small whatever it removes.

## Fix

After `too_large`, the follower reads that stretch again with half as many transactions in a commit. It stops only if one alone is too large.

## Test

`FollowLargeTest.deletesThatRemoveTooMuchTogetherGoInSmallerCommits`.

## Cost

A new stream for each halving. Not measured.
