# A partition that was emptied unlogged and reloaded kept old values

## Who found it

The tester of a fix to the follower, a model.

## How it showed

After `SET UNLOGGED`, `DELETE`, `SET LOGGED` and an `INSERT` of the same key, the vertex had its old property and two edges.

## Cause

The audit found the row as the stream left it, and the counts agreed. But an insert is applied as a new vertex, which removes nothing.

## Fix

The graph must lack each key that the stream begins by inserting, and the stream must not insert a key twice without a delete between.

## Test

`FollowPartitionsTest.aLaterInsertHidesNoUnloggedDelete`.

## Cost

Not measured. The audit asks the graph about the same keys as before.
