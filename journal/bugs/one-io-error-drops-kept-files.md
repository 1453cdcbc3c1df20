# One failed flush on a half-full disk drops a replica's old files

## Who found it

The tester of the last repairs to replicas, long guards and React, a model.

## How it showed

One flush failed while a replica kept its files, on a disk of 300 MiB with hard links. It took the copy, and kept nothing.

## Cause

`ReplacedFiles.keep` [takes any failure for a lack of room](no-hard-links-stop-a-copy.md) if the free space is less than the folder's size and 128 MiB.

## Fix

No failure lets a copy go on without the old files. [Keeping histories](../keeping-histories.md) has the design.

## Test

`KeptHistoriesTest.aCopyDoesNotGoOnUnlessTheOldFilesAreKeptHoweverFullTheDiskIs`.

## Cost

None.
