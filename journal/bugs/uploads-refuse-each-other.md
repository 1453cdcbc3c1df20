# Uploads refused each other though the node had room

## Who found it
The testers of the client port, who were models.

## How it showed
On a heap of 128 MiB, a burst of 300 uploads of 300 KB got some closed as `overloaded`, which 0.9.1 served. And of 800 uploads of 100 KB over poor links, some were refused while they were still sending.

## Cause
Since [the buffers share one account](crowd-uses-up-all-buffers.md), the limit for requests that have no share shrinks when two shares or some answers are taken. It fell below what had already been read, so every new upload found no place to wait.
Among slow uploads, one that waited took the share of another after 10 s. It was no faster, so it lost the share in turn.

## Fix
Requests that are stopped within their first 32 KiB keep a quarter of their allowance, whatever the other uses hold.
A request that keeps arriving has its share for 60 s, unless one that has come twice as fast is waiting.

We rejected shares of a request's declared length. A stream of small ones could keep a large one waiting for good.

## Test
`HttpConnectionTest.requestsMayStillWaitWhenOtherUsesHaveTakenTheRoomOfThoseBeforeThem` and `aSlowUploadKeepsItsShareForAMinuteAgainstOneThatIsNoFaster` failed before.

## Cost
The account can be passed by a twelfth of the heap's size. A slow upload may wait for 60 s behind another, where it was 10 s. In a crowd, one that needs its share for over a minute is still refused.
