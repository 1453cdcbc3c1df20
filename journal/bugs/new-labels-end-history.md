# A new label ended history once very many were unused

## Who found it
It is what remains of [the bug of new names](new-name-wipes-history.md), which the tester of what a commit does, a model, found.

## How it showed
With over 16,384 unused labels or edge types, a new one makes a revision that is a moment old unreadable, and ends a change feed from it.

## Cause
The new name takes the number of the one that has been unused longest. Those numbers are part of the handles that views keep, so a view must not advance across the change.

## Fix
From feature level 10, a number is reused only once its last use is a minute old. `ReuseClock` keeps two revisions in a register for that, so no name needs a time of its own.

If all 65,536 numbers are taken, the oldest unused one is still reused at once. To refuse the commit for a while instead would drop a stage at its last part.
A long name is also [still refused](deleted-names-block-new-ones.md) while unused names fill their room. Replicas number the names too and don't know that room, and a freed number would still take most of a name's heap.

## Test
`NamesTest.aLabelOrTypeKeepsItsNumberForAMinuteAfterItsLastUse`, which failed before the fix. Two older tests of reuse there now let time pass.
`testing/known-issues/staying-up/last-label-ends-history.js` shows what is left.

## Cost
After such a burst, up to 49,152 more labels and as many types stay on the heap, at about 200 bytes each.
