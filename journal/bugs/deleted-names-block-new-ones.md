# Names that were deleted long ago blocked new ones

## Who found it

The tester of a fix, a model.

## How it showed

A graph once had 330,000 property names, under 0.3.0 with a heap of 256 MiB. After the upgrade it was empty, yet a new property got `graph_full`. No release had this.

## Cause

Unused names were over their room, and a new name could then only replace one that was at least as long. Nothing else frees them.

## Fix

A name of up to 64 bytes may always replace an unused one, if the names in use fit. That adds no name, so the heap stays bounded. A longer name is still refused in this state, and so is one of a kind that has too few unused names to replace. Dropping unused names would mend those too, but changes the dictionaries' layout.

## Test

`NamesTest.deletedNamesThatOutgrowASmallerHeapDoNotBlockOrdinaryNewOnes`.
`testing/known-issues/staying-up/unused-names-block-a-long-one.js` shows what is left.

## Cost

Unused names can take up to two thirds more heap than their room. Speed was not measured.
