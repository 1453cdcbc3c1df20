# A clock that was once ahead hid a lost history

## Who found it

A tester of the fixes to replicas and the client port, a model.

## How it showed

An only voter's clock had been ahead and was corrected. The voter was then put back to a snapshot, and a replica that was far behind copied over the last copy of 50 acknowledged commits.

## Cause

Commit times never fall, so until the clock catches up all commits have one time, and [the comparison by time](far-behind-replica-overwrites-its-history.md) finds no pause.

## Fix

A replica [keeps its old files at every copy](clock-put-back-hides-a-lost-history.md), whatever the comparison says.

## Test

The tests of that fix. The script that showed the bug looked for `set-aside-1`. Changed to run `recover` on `before-copy-1`, it gets all 60 commits.

## Cost

That of the same fix.
