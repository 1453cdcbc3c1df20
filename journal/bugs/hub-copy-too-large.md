# A hub whose copy did not fit could not be ranked

## Who found it
The first tester of the live engine, a model.

## How it showed
On a hub of 3.2 million edges and a heap of 512 MiB, reads spun for seconds and got `too_expensive`.

## Cause
The copy was dropped for lack of room at each tick, and begun again.

## Fix
A hub that is too large for the room is not copied. Otherwise as in [hub-copy-loop.md](hub-copy-loop.md).

## Test
`CheapQueriesTest.aHubIsWalkedIfThereIsNoRoomForItsCopy`.

## Cost
Each query walks such a hub. Not measured.
