# A replica gave up a graph whose newest commits its disk had refused

## Who found it

The fixer of the kept files, a model, by reading.

## How it showed

A replica's disk was full while it got 50 commits, and its only voter was then put back. The replica found that it differed, and dropped the graph that alone held them.

## Cause

Nothing checked that the files held all of the graph before it was closed.

## Fix

The replica first writes the refused blocks, or a checkpoint, and waits while the disk refuses that too. [Keeping histories](../keeping-histories.md) has the design.

## Test

`ReplicaFilesTest.aGraphIsGivenUpOnlyOnceTheFilesHoldTheBlocksThatWereDropped`.

## Cost

The disk space of the kept files.
