# A third slow upload closed the other two

## Who found it
A model that fixed a waiting tab's upload, by reading.

## How it showed
On a heap of 512 MiB, three users each sent 1.5 MB at 100 KB a second. Two were closed after 10 s while they were still sending, though they held 2 MB together.

## Cause
A share is as large as the largest request, so that whoever has one can finish. A slow request kept all of it, and the only way to get it back was to close the connection.

## Fix
A request that is still arriving now gives the share up, and goes on among the `Beginnings`, counted by what it really holds. It may while those fill at most a twelfth of the heap, which leaves as much again for slow requests of medium size. Past that it needs a share as before.

Giving a steady sender more time was rejected, since two clients that trickle could then keep all large requests out for minutes.

What remains is `many-slow-uploads-are-refused.js` in the known issues. When slow uploads really fill their room, each that waits keeps what has been read of it, and only a share lets it finish. Making all wait from their first byte would hold up prompt requests too, as [an earlier fix](slow-uploads-stall-medium-requests.md) did, because a request's speed shows only once it is being read. A cure needs the bytes on disk, or shares as long as each request, which a WebSocket's fragments don't announce. Neither was tried.

## Test
`HttpConnectionTest.aSlowUploadGivesUpItsShareAndGoesOnIfThereIsRoom`.

## Cost
Such requests may take half of the room that slow requests of medium size had. One that stalls after it has given up its share keeps its bytes until its connection ends. Speed was not measured.
