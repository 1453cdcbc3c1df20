# A bad sector still stops a voter whose `--voters` is outdated

## Who found it

A tester of the fix for small files, a model.

## How it showed

A cluster had grown from one voter to three. With its first list, a voter exited at every start on an unreadable `raft/vote`.

## Cause

`UnreadableFiles` asks only those in the list, since the log is not open yet.

## Fix

**None; it is still a known issue.** To try: also ask the voters that those name.

## Test

`testing/known-issues/recovery/first-voters-list-keeps-bad-sector-fatal.js` shows it.

## Cost

None.
