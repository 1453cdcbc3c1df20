# Keeping up an index of a long value halted all commits

## Who found it
The testers of constraints, of the live engine and of staying up, all models.

## How it showed
No commit applied for 20 to 40 s after one of these: 20,000 additions to a number in the same key as a text of 4 MB, 20,000 drafts of an indexed text whose last was long,
or 2,000 additions to a counter beside a searched text.

## Cause
Every change filed its vertex again, by the value that the whole step had left. Whether a change concerned an index went by a mask in which every 63rd name shares a bit. And a key of several properties was read whole when any one changed.

## Fix
`IndexUpkeep` files an element once for each index in a step, and only if a property of that index has really changed.
That alone would have left the cost on each of many small commits. So the writer also keeps the hash, the types and the start of each value of 4 KiB or more, until it is overwritten. Indexes and constraints both use those.

## Test
`IndexBoundsTest` counts the bytes that such commits allocate. `HarassedGraphTest` checks the entries.

## Cost
Each index that commits change keeps a page of 64 KiB for its moves. The effect on the speed of ordinary commits was not measured.
