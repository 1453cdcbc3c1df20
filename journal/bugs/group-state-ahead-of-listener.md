# `group.state` could be ahead of what the listener had drawn

## Who found it

The tester of the fixes to the clients, a model.

## How it showed

By reading the code; a unit test then showed it. While pushes waited for a busy page, `unchanged(group.state)` guarded rows that were not yet on the screen. No release had this.

## Cause

The fix of slow-page-falls-behind.md delayed the listener, but not `group.state`.

## Fix

`group.state` is the last state that the listener was given. The Java client doesn't delay its listener in this way.

## Test

`watch.test.js`: a group's state is the one that its listener has heard of.

## Cost

None known.
