# Deleted vertices still count towards the limit on pairs

## Who found it
A tester of the last fixes to constraints, a model.

## How it showed
A label with 100 constraints had been on vertices of 100 first labels, one at a time. With no vertex left, the next such commit and a `CREATE CONSTRAINT` got `too_large`, also after a restart.
The bug came with [that limit](many-first-labels-ended-every-voter.md), at feature level 9.

## Cause
`Constraints.pairsOf` counts names in the dictionary, whether they are in use or not.

## Fix
**None; it is still a known issue.** It was found shortly before the release, and no fix was tried.
The manual now says which labels count. The error's message still speaks only of those that vertices have.

## Test
`testing/known-issues/staying-up/deleted-vertices-keep-their-pairs.js` shows the bug.
