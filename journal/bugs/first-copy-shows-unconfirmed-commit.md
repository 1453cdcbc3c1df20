# The first copy showed a commit that PostgreSQL's readers did not see

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A commit waited for a synchronous standby while the slot was being made, and the copy had it.

## Cause

A slot's snapshot comes from the log, where a commit is before it shows. Only streamed transactions were held back for that.

## Fix

The copy waits until an ordinary snapshot shows all that the slot's does.

## Test

`FollowSchemaTest.norDoesTheFirstCopyShowIt`

## Cost

A copy waits for as long as such a commit does, and holds its locks meanwhile.
