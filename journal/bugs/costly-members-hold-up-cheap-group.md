# On a full node, costly members hold up a cheap group

## Who found it

The tester of the fixes to permissions, views and React, a model.

## How it showed

With the views at their limit, six costly members made another client's plain group of 3,000 rows up to 2.2 s late, and twelve 4.4 s. With room it was at most 0.5 s. It always caught up.

## Cause

Without room, `Overlap` lets one advance of a large result run at a time, however little work the others have. That is [what keeps such a node alive](large-text-fills-g1-heap.md).

## Fix

`Overlap` has a second line, for views whose last advance took at most 100 slices and whose result is at most a thirty-second of the limit. It too has one advance at a time.
Letting every view begin whose last advance was cheap was rejected, since all would begin at a commit that rewrites all rows.

Two cases were left, and were fixed later. A view's first advance is now judged by its first evaluation. And an advance that should be brief may replace a sixteenth of its result without standing in any line.

## Test

`FullNodeDelayTest` failed before. `HeapAccountTest` guards the other side.
On a real node, a cheap group with a large result was then at most 105 ms late beside six costly ones.

## Cost

A full node may keep another thirty-second of its limit in old rows, and a sixteenth of each large result. A slice may build 320 KB, so only results of over 5 MB get that.
On a heap of under 320 MiB, a cheap view with a smaller result that is over a thirty-second of the limit still waits. So does one behind a view that was cheap until this very commit.
