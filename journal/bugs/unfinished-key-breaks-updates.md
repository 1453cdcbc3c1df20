# An unfinished key made the application's updates fail

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A partitioned table had a key that its partition had no index for. The follower published it, PostgreSQL refused updates, and rows with one id merged.

## Cause

The follower did not ask whether the key was valid.

## Fix

Such a table is left out, with a note.

## Test

`FollowPartitionsTest.aKeyThatItsPartitionsLackIsNoKey`.

## Cost

A follower that has such a table stops until `--recopy`.
