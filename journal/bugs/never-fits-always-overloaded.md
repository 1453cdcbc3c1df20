# Some commits were told to try later for ever

## Who found it
The tester of staying up, a model.

## How it showed
On an idle node with a heap of 256 MiB, commits with lists of 1,375,000 and 1,500,000 numbers always got `overloaded`.

## Cause
A commit is charged while its decoding still is. Each charge fitted, and the two did not. The decoder had freed most of its own by then, but the
node's total never heard of memory that was freed.

## Fix
Freed memory leaves the total. A commit that still could not fit beside its own decoding gets `too_large`. We first made only the second change, and it did not help.

## Test
`HttpConnectionTest.whatDecodingHasFreedLeavesRoomForItsCommit` and `aCommitThatFitsOnlyWithoutItsDecodingIsTooLarge`.

## Cost
None known.
