# The audit took different values for equal

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A date was set to `infinity` in an unlogged partition, or a text from `AP` to `B1`. The graph kept the old value.

## Cause

To allow for older copies, `infinity` matched any stored date. And the stream's values were compared by `String.hashCode`, on which short texts often collide.

## Fix

`infinity` matches only today's stand-in and the older one, 9999-12-31. So an unlogged change from that very day to `infinity` still passes. Values are compared by CRC-32C, which tells apart any two of one length that differ within four bytes, and misses others once in four billion.

## Test

`FollowPartitionsTest`: `infinityIsNoOtherDate` and `textsWithOneHashCodeDiffer`.

## Cost

Not measured. An audit takes no more memory.
