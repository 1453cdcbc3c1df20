# A line that deleted the bookmark made every rerun apply all lines again

## Who found it

The tester of the fixes to the import, a model.

## How it showed

A file with `add` lines ended by deleting all vertices without edges. The run failed with exit 3, and the rerun doubled the balance. Release 0.3.0 was right.

## Cause

Since runs claim their bookmark, a batch only raised its count if it existed.

## Fix

Each batch ends by writing the whole bookmark, and that of the refusal which the run goes on from. A line with its own key can't carry that change, so the bookmark is put back in the next commit, guarded on the line's receipt.
Still open: a kill between those two commits leaves no bookmark, and the rerun starts over, as in 0.3.0.

## Test

`ImportRerunTest.aLineMayDeleteEveryVertex` and `aLineThatDeletesEveryVertexLeavesThePlaceOfARefusal`.

## Cost

Each batch carries six more properties; not measured.
