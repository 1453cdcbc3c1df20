# Views of long lists of booleans run a node out of heap

## Who found it

A tester of the fixes to the views' memory, a model.

## How it showed

On 512 MiB, a node died at about 300 groups that each held 144,000 booleans.

## Cause

An element counts 4 bytes, takes 8 under ZGC, and a list's array is not rounded to pages.

## Fix

**None; it is still a known issue.** To try: count 8 bytes an element, and round the array.

## Test

`testing/known-issues/staying-up/long-lists-fill-heap.js` shows it.

## Cost

None.
