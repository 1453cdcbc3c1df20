# Wide rows after narrow ones ran the follower out of heap

## Who found it
The tester of the connectors, a model.

## How it showed
A copy fetched 1,000 rows of 300 kB at once, in a heap of 256 MiB.

## Cause
[The size of a fetch](wide-rows-fill-followers-heap.md) was guessed from the rows before it.

## Fix
Tables are read with `COPY`, which gives a row at a time.

## Test
`FollowLargeTest.wideRowsAfterNarrowOnesFitASmallHeap`. `FollowEdgesTest.aCopyReadsEveryCharacterOfAKeyAsTheStreamDoes` covers the escapes, and passed before too.

## Cost
None is known. The copy's speed was not measured.
