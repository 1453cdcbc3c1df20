# More than 128 pipelined HTTP requests reset the connection

## Who found it

The reviewer of the code of 0.7.0, a model.

## How it showed

Of 300 commits that were sent at once on one connection, 21 were answered before a reset.

## Cause

The node stopped reading while a request waited, but one read of 16 KiB may hold a thousand. All were decoded, and Netty's codec ends a connection at 128 unanswered ones.

## Fix

`HttpReads` feeds the decoder about 1 KiB at a time, and holds the rest of a read back while a request waits. A higher limit in the codec would have let each connection
keep a thousand decoded requests on the heap.

## Test

`HttpConnectionTest.pipelinedRequestsAreAnsweredInTurnAndNoMoreAreReadMeanwhile`.

## Cost

One search for a line break in each read of over 1 KiB. Speed was not measured.
