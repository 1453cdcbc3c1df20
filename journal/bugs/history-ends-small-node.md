# History ran a small node out of memory

## Who found it

The tester of the operator's tools, a model.

## How it showed

A node with 700 MiB and a graph of 5 MiB died after about 1,000 overwrites of 500 KB, and blamed the graph.

## Cause

History could take 512 MiB whatever the memory was, and a replica's check of its room leaves history out.

## Fix

The default is what the memory holds beside the smallest graph, and at least a sixteenth of it. A node's room for the graph is as before.

## Test

`CapacityTest`, which tests the new figure alone. That the command uses it was shown only by the tester's script.

## Cost

A small node keeps less history, so its feeds get `compacted` sooner.
