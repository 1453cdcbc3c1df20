# A range or an order on a further label reads all its vertices

## Who found it

A tester that used the manual as a newcomer, a model.

## How it showed

Two of the manual's statements, which it says cost the same on a label of any size, got `too_expensive` on a further label of 300,000 vertices.

## Cause

Ranges of a property [are not indexed under a further label](../several-labels.md).

## Fix

**None; it is still a known issue.** A fix needs indexes on further labels, and there has been no attempt.

## Test

`testing/known-issues/guards/range-of-a-further-label-is-scanned.js` shows it.
