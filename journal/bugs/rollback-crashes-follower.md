# A rollback on PostgreSQL 18 crashed the follower

## Who found it

A fixer, a model, with concurrent writers on PostgreSQL 18.

## How it showed

The follower exited with "PostgreSQL sent a message of kind A". Release 0.4.0 does too.

## Cause

When a transaction with a savepoint outgrows `logical_decoding_work_mem` and is rolled back, PostgreSQL 18.6 sends the message that ends a streamed transaction, though the follower asked for none.

## Fix

The follower ignores it. No row of such a transaction has been sent.

## Test

`FollowGeneratedTest.aLargeTransactionWithASavepointMayBeRolledBack`.

## Cost

None known.
