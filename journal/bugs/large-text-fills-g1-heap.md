# Under G1, views of one large text run a node out of heap

## Who found it

A tester of the fixes to the views' memory, a model.

## How it showed

On 512 MiB, 86 consoles watched a text of 2.4 MB, and rewriting it ended the node.

## Cause

A heap dump refuted the first guess, which was the young generation. Long advances take turns, so after the rewrite all 86 were half done at once, each with its
old result beside the new rows. A worker's chunk also kept the old results of advances that had ended.

Reading found two more ways to hold results twice. A view that started over and came to the same rows kept its old result beside the new tree, for good. And stalled consoles
told of their old rows only at their sweep.

## Fix

- `Overlap` counts what unfinished advances may have built anew. Past its room, those of large results run one after the other. Charging it to the meter was rejected, since
  that would end groups which only need to wait. A first room, of an eighth of the limit, still let the meter end groups.
- A chunk is emptied as it runs.
- A result that stays takes the view's new tree, if the two are equal.
- On a node that is over half full, lanes report their stalled consoles as soon as a sixteenth of the limit may have been replaced.

Groups that wait for a slow member are still counted only at a tick. A result whose hidden sort keys alone have changed still keeps its old tree.

## Test

The scenes `REWRITTEN_VALUES`, `REWRITTEN_ROWS`, `REWRITTEN_FOR_STALLED_CONSOLES` and `STARTING_OVER` of `HeapAccountTest`. Without the fix the first three fail by ending groups,
and the last by its heap. No scene was seen to fail for the chunk or the early report alone.

## Cost

On a nearly full node, a long advance of a large result may wait for another's whole advance. Speed was not measured.
