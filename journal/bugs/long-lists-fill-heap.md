# Views of long lists of booleans run a node out of heap

## Who found it

A tester of the fixes to the views' memory, a model.

## How it showed

On 512 MiB, a node died at about 300 groups that each held 144,000 booleans.

## Cause

An element counted 4 bytes. It takes 8 under ZGC, a list has up to half as much again to spare, and its array was not rounded to pages.

## Fix

A boolean or null in a list counts 8 bytes, and a list counts what the collector may add to its array. `Sizes` is in `core/view`, which the log doesn't depend on.

## Test

The scenes `LONG_LISTS_UNDER_G1` and `LISTS_WITH_WIDE_REFERENCES` of `HeapAccountTest`. A first version of the second had equal rows, which are stored once, so it opened thousands of views and took minutes.

## Cost

Lists of booleans or nulls count twice the memory, and twice the steps in reads and views. The script's node admits 155 groups, and died at 303 before. Speed was not measured.
