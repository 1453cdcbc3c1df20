# An intact block that could not be applied was taken for a torn one

## Who found it

A model that read the code. It was not shown on real processes.

## How it showed

In a unit test, a replica's block of a later feature level, or one whose replay threw `IllegalArgumentException`, ended the reading of its file as a torn one does.

## Cause

One `catch` covered the check of a block's bytes, of its level, and its replay.

## Fix

Only a wrong checksum is damage. A later level is refused, as a later file format is, and a failure of the replay is passed on.

## Test

`BadSectorTest.anIntactBlockThatCannotBeAppliedIsNoGap`, which failed without the fix.

## Cost

A replica whose blocks are of a later release's level now exits at its start, and `recover` refuses its folder.
