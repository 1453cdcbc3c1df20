# A range lost one of two new vertices

## Who found it

A tester, a model, by reading the change that lets commits walk ordered indexes. No release had it.

## How it showed

A commit gave one value to a vertex that a pending commit had made, and to one that it made itself. Its range then counted only one of them, in 81 of 100 rounds.
With a wait between the two commits, it always counted both.

## Cause

A layer orders the vertices that tie by their handles. The layer of the pending commits and that of the running one each counted their own handles down from the same number.

## Fix

The lowest layer of a stack gives out all new handles.

## Test

`SequencerTest.aRangeHasBothAPendingVertexAndANewOneThatTiesWithIt`.

## Cost

Speed was not measured.
