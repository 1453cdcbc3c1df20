# A foreign key that was broken and mended lacked its edge in between

## Who found it

It was known from the code, and a model reproduced it.

## How it showed

A row was deleted with triggers off and inserted again, and later the row that referred to it changed. A revision between had both rows and no edge.

## Cause

PostgreSQL had no row for the edge by the time that the follower asked, so the edge passed for the user's own.

## Fix

If the referring vertex has the key as a property, and that names another row, the edge is the user's. Otherwise the batch must [reach the present](partition-came-and-went.md), for which PostgreSQL's answer holds.

## Test

`FollowDoubtsTest.aForeignKeyThatWasBrokenAndMended`

## Cost

One read of the graph for each such edge; not measured. A user's own edge with a join table's type, at a deleted row, makes the backlog one revision, and stops the follower if that is too large.
