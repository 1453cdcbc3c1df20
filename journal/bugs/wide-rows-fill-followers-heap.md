# Wide rows ran the first copy out of heap

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A table of 1,000 rows of 1.2 MB killed a follower with 1 GiB of heap, even with `--in-steps`.

## Cause

It fetched 1,000 rows at once, whatever their size.

## Fix

Fetches begin with one row and double, up to 1,000 rows or 8 million characters of the widest row so far. Very wide rows that follow many narrow ones can still come 1,000 at once.

## Test

`FollowLargeTest.wideRowsAreCopiedInASmallHeap`

## Cost

About ten more round trips for each table, and smaller fetches after a wide row. Not measured.
