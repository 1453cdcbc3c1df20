# One wide row made the copy fetch row by row

## Who found it

The tester of the follower's fixes, a model.

## How it showed

After one value of 5 MB, 20,000 narrow rows took a round trip each.

## Cause

The size of a fetch followed the widest row ever seen.

## Fix

It follows the widest row of the last fetch, and at most doubles.

## Test

`FollowLargeTest.narrowRowsAfterAWideOneAreFetchedManyAtOnce`

## Cost

Wide rows after narrow ones can still come many at once. Memory was not measured.
