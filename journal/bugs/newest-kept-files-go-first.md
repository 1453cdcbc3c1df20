# Without hard links, a replica gives up its newest kept files first

## Who found it

The tester of the last repairs to replicas, long guards and React, a model.

## How it showed

On a disk with no hard links and room for one kept folder, a second copy kept nothing, and the older folder stayed.

## Cause

`ReplacedFiles.keep` [gives up for lack of room](no-hard-links-stop-a-copy.md) without deleting an older folder.

## Fix

The files are moved by renaming, which needs neither hard links nor room. [Keeping histories](../keeping-histories.md) has the design.

## Test

`KeptHistoriesTest.aMoveThatWasCutShortIsFinishedWhenTheFolderIsOpened` covers the move.

## Cost

None.
