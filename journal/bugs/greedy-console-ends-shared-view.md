# One console's growth ended another tenant's small group

## Who found it

The tester of a fix, a model.

## How it showed

Ann opened a small view first, and Bob used it too. When her 4,000 other views filled the node, his group ended with `overloaded`.

## Cause

A view was charged to its first opener for good. The fix in 0.4.0 that stops all growing views of a greedy client then stopped that one too.

## Fix

When a view of a client that holds much is to advance, the coordinator names another of its current users that holds less. If the first is greedy when the view is counted, the charge moves to the other.
Sparing every shared view would have let two subjects with the same claims grow without limit. This way they become greedy in turn.

## Test

`SharesTest.aSharedViewOutlastsTheGreedOfItsFirstUser`.

## Cost

A pass over a view's groups for each advance, only while its client holds over an eighth of the node's room. Not measured.
