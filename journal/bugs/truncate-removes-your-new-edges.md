# A truncated join table took a client's new edges with it

## Who found it
The tester of the connectors and tools, a model.

## How it showed
While a job reloaded a join table, a client linked edges of its type to a label of its own. 109 of 172 acknowledged edges vanished.

## Cause
The follower looked for such edges when it read the `TRUNCATE`. For all other vertices it queued an unlink by pattern, which committed much later.

## Fix
It lists the table's edges, and unlinks each by both ends. The follower now sends no open pattern at all.
At first it read all ends of a vertex as one list. A tester, a model, stopped it with a vertex whose ends passed the limit on a value. Such a vertex is now read in pages, each of which goes through all its edges (`aTruncateIsFollowedThoughTheEndsAtOneVertexFitNoList`).

## Test
`FollowEdgesTest.edgesThatAreLinkedWhileAJoinTableIsReloadedStay`.

## Cost
Such a truncate takes heap, and room in its commit, for each row instead of each start vertex. A very large one can now stop the follower.
