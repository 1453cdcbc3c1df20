# Commits pause while the leader's file system takes no writes

## Who found it

A model that [compared the manual's promises](../promises-and-contradictions.md). It is what [the fix for a frozen leader](hung-disk-leader.md) left.

## How it showed

No commit was answered for 5.4 s, until the leader had resigned.

## Cause

The thread that applies the log stores its place in a mapped file, and so hangs too.

## Fix

**None; it is still a known issue.** `set-aside` relies on that store, and there has been no attempt to do without it.

## Test

`testing/known-issues/staying-up/frozen-file-system-pauses-commits.js` shows it.
