# transaction_timeout ended every copy

## Who found it

The tester of the clients and connectors, a model.

## How it showed

On PostgreSQL 17 and later, a copy that took longer could never end.

## Cause

The follower turned off only the older timeouts.

## Fix

It turns off each one that the server has.

## Test

`FollowGeneratedTest.noTimeoutOfTransactionsEndsTheCopy`.

## Cost

None known.
