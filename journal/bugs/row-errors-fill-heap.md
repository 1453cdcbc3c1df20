# The errors of a mistaken query filled the heap

## Who found it
The tester of staying up, a model.

## How it showed
`WHERE datetime(l.due).hour = $hour` on 500,000 texts that are no datetimes. The fourth such group filled a heap of 512 MiB, with `view_bytes` at 6 KiB.

## Cause
A view kept every distinct message, each of which quotes its value, and charged none.

## Fix
A view keeps the least errors, up to a 64th of its limit, and charges them. It only counts the rest, and starts over if all that it kept go.
To charge them all would have turned `query_failed`, which names the bad value, into `too_expensive`. Errors that are kept as values are charged too.

## Test
`HeapAccountTest`, scene `ROW_ERRORS`, and `MemoryTest.theLeastErrorShowsThoughOnlyAFewAreKept`.

## Cost
A view starts over each time that some thousands of its least errors have been mended. Not measured.
