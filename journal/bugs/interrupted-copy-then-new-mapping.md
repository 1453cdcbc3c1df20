# After an interrupted copy, a new mapping deleted the user's vertices

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

With no `--recopy`, 100 own vertices under a newly mapped label were deleted. And an interrupted copy in steps left rows of a table that the next mapping left out.

## Cause

Labels were checked only if there was no bookmark, and a claim kept only the mapping before it.

## Fix

A claim keeps every label that any attempt may have written. Any other label must be empty, unless `--recopy` is given.

## Test

`FollowEdgesTest.anInterruptedCopyGivesNoRightToOtherLabelsAndLeavesNothingBehind`.

## Cost

A claim has the new property `labels`.
