# Property names filled the heaps of the voters

## Who found it

The tester of what a commit does, a model.

## How it showed

Plain puts with about 550,000 distinct keys ended voters with a heap of 384 MiB, well within the graph's limit.

## Cause

Names are objects on the heap, but counted only against the limit on memory outside it.

## Fix

Names in use may take an eighth of the smallest voter's heap, and a new one past that gets `graph_full`. Deleting data makes room at once. With the unused ones they may take twice that. Only the refusal depends on the heap, and never a name's number, since replicas number names too and don't know the heap.

## Test

`NamesTest.namesFitTheSmallestHeapOnEveryVoterAndDeletingMakesRoom`.

## Cost

It takes effect at feature level 3. Speed was not measured. A graph that is already past the share keeps its names, but takes no new ones.
