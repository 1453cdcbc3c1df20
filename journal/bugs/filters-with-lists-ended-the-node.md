# Filters with lists ran a node out of heap

## Who found it
The tester of row views, a model, on 0.11.1.

## How it showed
Each group tested eight properties against its own list of 250 values. A node with 512 MiB exited at about 1,900 groups, and had refused none.

## Cause
A sieve kept a span for each value and each test, and counted as 64 bytes. Nothing counted the boxes under which a watch is filed either, which are up to 64 for each key that many views watch.

## Fix
A sieve widens its region to at most 64 spans, since routing never used more. The watch index counts its sieves and boxes, each once, and the node adds that to the memory of its views.
We first thought of charging each holder. But thousands of views may share a sieve, and most watches are never filed, so that would have refused groups for memory that nobody uses.

## Test
The scenes `LONG_FILTERS` and `FILTERS_OF_MANY_HUBS` of `HeapAccountTest`.

## Cost
A node counts more memory for the same views, and so is full a little sooner. No single client was charged for this part, which [let one shut out the others](sieves-of-one-view-shut-out-the-others.md).
