# Many large requests at once used up the direct buffers

## Who found it
The tester of staying up, a model.

## How it showed
5,000 connections each sent a read of 280 KB. A node with a heap of 512 MiB ran out of direct memory, and fell silent for all of its clients.

## Cause
Each connection was read for 128 KiB and one more buffer before it needed a share, and nothing added those up.

## Fix
`Beginnings` adds them up, until each request has been dealt with. Past a sixteenth of the heap's size, a request needs its share after 16 KiB. Past a
quarter, one that would have to wait gets `overloaded`. One read brings at most 16 KiB. These marks [proved too low](slow-uploads-stall-medium-requests.md), and were raised.

## Test
`HttpConnectionTest.aCrowdOfLongRequestsIsReadOnlyAsFarAsItsMemoryGoes`.

## Cost
A long request takes up to four times as many calls to read. Not measured.
