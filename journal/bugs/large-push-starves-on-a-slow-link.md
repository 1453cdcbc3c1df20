# A large push to a slow console was encoded and given up for ever

## Who found it
The tester of a fix, a model.

## How it showed
On a node whose views left little room, a console on a slow link had a busy group and opened one of 19 MB. That got neither a snapshot nor an error. No release had this.

## Cause
While the push was encoded aside, the busy group filled the socket. [`Arrears`](stalled-consoles-pin-rows.md) then gave the encoded push up, and the next try went the same way.

## Fix
A console lists the groups whose push was given up. When the oldest of them next finds the socket writable, its push goes out as soon as it is encoded, even if the socket has filled since.
Doing so for all of them would queue many large pushes at once, and end the connection. Making the other groups wait would hold them up behind the slow lane.

## Test
`TightRoomTest.largePushesGetThroughInTurnThoughTheSocketFillsWhileTheyAreEncoded`.

## Cost
A full socket may hold one more large push, which counts among the unsent answers. Not measured.
