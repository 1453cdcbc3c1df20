# Notices of lag alone keep a thin link full

## Who found it
A tester of the last fixes to views and notices of lag, a model.

## How it showed
A client had 200 groups on a link of 6 KB/s. All pushes of one burst had come after 20 s. After 70 s with no write, no group was live, and the link carried 156 notices a second. Release 0.9.0 has the bug too.

## Cause
`Console.takeRoomForNotice` rations nothing while the outlet is writable, which it is up to 16 KiB. That takes over a second on such a link, so every group keeps lagging.

## Fix
While a connection's own delay is over a second, its reminders are 30 ms apart on average, and one notice goes in place of an `alive`. News of lag still goes at once.
Sending no reminders at all was turned down, since a link with a long round trip has room for them.

## Test
`WatchTest.remindersDoNotKeepASlowSocketSlowThoughItHasRoom`.

## Cost
With over 33 groups on such a link, each is reminded less than once a second. The clients keep it stale meanwhile.
