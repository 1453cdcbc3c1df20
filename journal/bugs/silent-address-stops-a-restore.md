# A silent first address stopped a restore with the graph closed

## Who found it

A model, by reading.

## How it showed

The first `--url` of a restore took requests and never answered, and the backup had a definition that this release refuses. The command loaded the data and stopped with `unknown_outcome`, where it should have left that definition out. So did each rerun.

## Cause

Each HTTP request began again at the first address. The second node's refusal speaks only for its own copy of a write, so the copy at the silent node kept the outcome in doubt.

## Fix

A command first asks the node that gave its last answer. A restore lists the definitions before it writes any, so its writes never go to a node that was silent from the start.
One that falls silent partway can still stop that run, which is right, and the rerun passes it by.

## Test

`ConnectionOptionsTest.aSilentNodeLeavesNoLaterWriteInDoubt`.

## Cost

None is known. A command now waits for a silent address once, and not for each request.
