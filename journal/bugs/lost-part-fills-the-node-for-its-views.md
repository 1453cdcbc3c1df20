# A new view is refused for the memory of its own failed part

## Who found it

A tester of the fixes to views, a model.

## How it showed

With the views' memory 60% full, 3 to 10 of 20 small groups got `overloaded`. Release 0.5.0 refuses all 20 with `too_expensive`.

## Cause

By reading: the view is admitted in the turn in which its part failed, and the part's memory is released only later, on the slow lane.

## Fix

**None; it is still a known issue.** To try: close the runner of a failed advance where it fails.

## Test

`testing/known-issues/staying-up/lost-part-fills-the-node-for-its-views.js` shows it.

## Cost

None.
