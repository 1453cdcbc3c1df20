# The warm-up killed a tight replica, or kept it from starting

## Who found it

The tester of the operator's tools, a model.

## How it showed

A replica with 155 MiB left died when its graph reached 250,000 vertices. Another served in 458 of 620 MiB, and after a restart gave up as too small.

## Cause

A rehearsal maps two graphs of 64 MiB, which is all of the margin that a replica keeps. At a start, the watch on the load counted them too.

## Fix

A node with under 512 MiB to spare does not rehearse.

## Test

`WarmUpTest.aNodeWithLittleMemoryToSpareIsReadyWithoutARehearsal`.

## Cost

Such a node's first consoles are served more slowly.
