# One large commit ran a replica out of memory

## Who found it

The model that wrote the check before each block left it as known. It was then reproduced on 0.5.0.

## How it showed

A replica with 620 MiB exited in the middle of a staged commit of three million vertices. As ordinary commits, such changes leave it time to stop and say why.

## Cause

A replica looked at its memory only between blocks, and let any block in while its graph still fitted.

## Fix

It now also looks every 128 changes, by the rule that it has for loading a checkpoint: it stops if the graph is past its room and the process is within its
margin. The commit is undone, and nothing of its block is published.

With that alone, one run still died after the commit had applied. The JDK copied the whole block to native memory to write it, so writes from the heap now go in pieces of 1 MiB.

## Test

`WholeReplicaTest.aReplicaStopsInTheMiddleOfOneCommitThatOutgrowsIt` and `ProcessMemoryTest.writingALargeBlockTakesNoCopyOfIt`.

## Cost

The old values that a commit replaces count as part of the graph while it applies. So a replica that is within its margin may stop at a commit that it would just have survived.
Blocks that it replays from its own files at a start are still not watched. Speed was not measured.
