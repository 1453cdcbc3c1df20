# A half-loaded graph showed consoles hidden rows

## Who found it

The tester of the operator's tools, a model.

## How it showed

During `restore --url`, a console was pushed a document from which an edge barred it, and one that a further label hid. If the command was killed, that lasted until its next run.

## Cause

Vertices arrive before edges, and a large vertex before its labels. Nothing told a node that its graph was a part. The import of an export had the same fault.

## Fix

Both commands keep the vertex `["_Import","loading"]` in the graph from their first commit to their last. It has a property for each unfinished load, so that one load can't open the graph for another. The writer notes the last revision that had the vertex. A node refuses a console's read or push at or before that revision, and a console's write while the vertex is there. From level 9 the log refuses that write too, since its node may be behind.

A mark among the definitions was considered first, but an import may have only a `write` token. A guard added to each console's write would have needed no level, but its refusal is final and remembered.

The data keeps its order, since an interrupted load counts on it. Named queries and writes now go last, which protects a cluster of an older release, apart from consoles' own queries.

## Test

`HalfLoadedTest`, and `CommitEncoderTest.theLogTakesNoNewWriteOfAConsoleWhileTheGraphIsHalfLoaded`.

## Cost

Importing an export into a cluster in use shuts out its consoles until the import ends. Each revision takes one more look-up of a label, which was not measured.

## Nodes of earlier releases

They ignore the mark, and no commit can make them refuse a console. So the loading command [refuses such a cluster](old-node-serves-a-half-loaded-graph.md).
