# A few hundred slow uploads stalled every request over 16 KiB

## Who found it
The tester of a fix, a model.

## How it showed
On a heap of 256 MiB, 300 clients each sent 100 KB in 25 s. A bystander's commit of 40 KB waited for 11 s, and two uploads were closed. No release had this.

## Cause
[`Beginnings`](large-requests-exhaust-buffers.md) was short at a sixteenth of the heap, for slow and prompt requests alike. From there each needed one of the two shares for the largest requests, which slow ones took.

## Fix
A request that has been arriving for over 2 s needs a share from a sixth of the heap's size, and any other from a quarter. So slow uploads stop while there is still room for those that soon give it back.
Refusals begin at a third. Reserving 128 KiB for each request was not chosen, since it serves fewer of the many that are far shorter.

## Test
`HttpConnectionTest.slowUploadsLeaveRoomForARequestThatArrivesPromptly`. The test of a crowd beside it moved with the marks.

## Cost
Long requests may hold a third of the size of the heap in direct buffers, not a quarter. In a storm of large requests more of that goes to the first, so `overloaded` comes somewhat sooner. Not measured.
