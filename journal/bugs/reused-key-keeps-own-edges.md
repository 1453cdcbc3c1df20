# A new row inherited a deleted row's own edges

## Who found it

The tester of the clients and connectors, a model.

## How it showed

One transaction deleted the user `ann`, and a later one inserted another. If they waited together, the new user had the old one's `admin` property and permissions.

## Cause

A batch merged the delete and the insert into an update, also across transactions.

## Fix

A row that a whole transaction has deleted is deleted in the graph, and then made again in the same commit.

## Test

`FollowEdgesTest.aRowInheritsNothingFromOneThatAnEarlierTransactionDeleted`.

## Cost

None.
