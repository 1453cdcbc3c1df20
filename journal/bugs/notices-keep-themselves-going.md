# Notices of lag alone keep a thin link full

## Who found it
A tester of the last fixes to views and notices of lag, a model.

## How it showed
A client had 200 groups on a link of 6 KB/s. All pushes of one burst had come after 20 s. After 70 s with no write, no group was live, and the link carried 156 notices a second. Release 0.9.0 has the bug too.

## Cause
`Console.takeRoomForNotice` rations nothing while the outlet is writable, which it is up to 16 KiB. That takes over a second on such a link, so every group keeps lagging.

## Fix
**None; it is still a known issue.** It was found shortly before the release, and no fix was tried.
With many groups, the node could send no reminder to a group that knows of its lag, while the only lag is the outlet's and no push is owed.

## Test
`testing/known-issues/clients/notices-keep-themselves-going.js` shows the bug. It is too slow for CI.
