# An upgraded follower stopped at wide rows

## Who found it

The tester of the fixes to the follower and the import, a model.

## How it showed

A sound copy of 3,000 rows with 1,440 integers each ended every start with `too_expensive`, on a node with a heap of 1 GiB. So did narrow rows to which a client had added embeddings.

## Cause

The audit sized its pages by the characters that PostgreSQL sent, which say little about a node's memory. It also read every property, including the client's own.

## Fix

The follower reads only mapped properties, also when a row's key changes. A page of properties or edges that the node refuses is read in halves.

## Test

`FollowLargeTest.rowsThatTakeMuchOfANodesMemoryAreComparedInSmallerPages`.

## Cost

Each page that is too large costs a refused query. That was not measured.
