# At feature level 8, one commit ran a small voter out of heap

## Who found it
It is what remained of [that bug](many-first-labels-ended-every-voter.md), whose limit begins at level 9. Its fixer, a model, noted it.

## How it showed
A label with 100 constraints was given to vertices of 5,000 first labels. A heap of 40 MiB could not apply that.

## Cause
Each pair of a constraint and a first label had a home and a trigger of its own.

## Fix
The rules of one label share their homes, and `Triggers` spells out a label's triggers only when a commit touches it, keeping a bounded number. It still fixes all masks when it is made, since the count of keys at level 9 depends on that. No outcome changes.

A unique constraint that is on trial at level 8 still takes an index for each first label.

## Test
`ManyKeysTest.aCommitOfLevelEightAppliesWhateverTheHeap`, whose second case failed before the fix.

## Cost
None is known. Speed was not measured.

## Since 0.10.0

Closed, since [only level 10 and later are served](../serving-from-level-ten.md): no new commit applies at level 8. The script is gone.
