# The follower stopped on legal schemas

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

Six schemas stopped it at a plain write.

## Cause

Each had its own cause, which the fix names.

## Fix

- A composite foreign key of which PostgreSQL sent only a part is completed from the graph.
- A new partition whose columns all have defaults is [counted](attach-unseen-after-crash.md).
- A `char(n)` loses its padding when it refers to another type.
- A domain's precision counts as its column's.
- An id of over 1,024 bytes is cut, and ends in its digest. A zero character sets it apart from every real key.

**A `bytea` of 9 MB still stopped it, until [a later fix](large-value-stops-follower.md)**, since its text passes the 16 MiB of a vertex. The stop now names the column, and the default mapping of a new copy leaves it out with a note. A mark in place of the value was rejected, since it would turn a stop into a state that PostgreSQL never had.

## Test

`FollowTest.unusualKeysAndValuesAreFollowed` and `FollowPartitionsTest.ordinaryWorkOnPartitionsIsFollowed`.

## Cost

A default mapping scans each table that has values out of line. One read of the graph for each row with such a foreign key. A domain over a whole `numeric` now gives integers, and rows that were copied earlier keep doubles until they change.
