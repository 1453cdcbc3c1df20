# One console's small views grew past every limit

## Who found it

The tester of tokens and tenants, a model.

## How it showed

4,000 views opened empty and grew to 508 MiB under a limit of 341. Every other subject got `overloaded`, and with more rows the node ran out of heap.

## Cause

A view under 1/1024 of the limit was never stopped, whoever held it.

## Fix

A client that holds over a quarter of the limit loses any view that grows once seven eighths are taken, which leaves room for others. Three eighths past the limit, every view that grows is stopped.

## Test

`IsolationTest.aClientWhoseManySmallViewsGrowLosesGroupsAndLeavesRoomForOthers`.

## Cost

A node that serves one client alone now ends growing groups at seven eighths of the limit, and not at the limit.
