# A paused follower runs the leader out of heap

## Who found it

The tester of the core, a model.

## How it showed

Five voters had 512 MiB of heap each, and one writer sent commits of 15 MB. With a follower paused, the leader died. One run at 768 MiB held.

## Cause

By reading: each follower may have eight appends in flight, whatever their size, and each is copied twice. Nothing counts them.

## Fix

**None was tried; it is a known issue.** To try: bound each follower's unanswered bytes by a share of the heap, before JRaft builds the request, and always allow one append.

## Test

`testing/known-issues/staying-up/paused-follower-kills-the-leader.js` shows it.

## Cost

None.
