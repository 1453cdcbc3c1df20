# Under G1, views of one large text run a node out of heap

## Who found it

A tester of the fixes to the views' memory, a model.

## How it showed

On 512 MiB, 86 consoles watched a text of 2.4 MB, and rewriting it ended the node.

## Cause

By reading: such arrays live only in the old generation, which the budget ignores.

## Fix

**None; it is still a known issue.** To try: take the young generation off the budget, and round old results too.

## Test

`testing/known-issues/staying-up/large-text-fills-g1-heap.js` shows it.

## Cost

None.
