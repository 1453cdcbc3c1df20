# Large values took several times what views counted

## Who found it

The tester of the core, a model.

## How it showed

Consoles watched a value of 2.15 MB until a node with a heap of 512 MiB refused more. The next commits that rewrote it ran the node out of heap.
With 1.9 MB it stayed up.

## Cause

G1 gives an array of over half a region whole regions. ZGC gives one of over an eighth of a medium page whole pages of 2 MiB. The account had only the length.

## Fix

`LargeArrays` rounds as this JVM's collector does, for strings in views, for parameters and for the cache of encoded results. Counting everything over
256 KiB twice was considered. But that would have refused members that fit, on large heaps where nothing under 4 MiB is rounded, and ZGC can take four
times the length on a small heap.

The array of a long list is not rounded. Its elements count for at least four times its array, unless they are booleans or nulls.

## Test

The scenes `LARGE_VALUES_UNDER_G1` and `LARGE_VALUES_UNDER_ZGC` of `HeapAccountTest`. Every earlier scene runs under the serial collector, which rounds nothing.

## Cost

Views of values that the collector rounds reach their limits sooner, by what they really take. Under ZGC those are values over 2 MiB in a heap of 512 MiB,
and over 4 MiB from 1 GiB up. Under G1 they are over 512 KiB in a heap of up to 2 GiB. Speed was not measured.
