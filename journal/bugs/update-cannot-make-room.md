# A bulk update could not delete from a full graph

## Who found it
A tester, a model, whose part was constraints and bulk updates.

## How it showed
The manual's bulk delete got `graph_full`, and deleted nothing.

## Cause
The bookmark was created by a commit of its own, which only grew the graph. So could a commit that only moved it.

## Fix
If there is no room, the first batch creates the bookmark. A batch that gets `graph_full` is tried once more with up to 1,000 vertices, and no commit only moves the bookmark.

Where there is room, the bookmark still comes first and alone. A first batch that creates it is guarded only by its absence, so one from a killed run could in principle apply after a whole later run had ended.
That is left possible only in a full graph, for a batch that still frees room the second time.

## Test
`BulkUpdateTest.itDeletesFromAGraphThatHasNoRoomForItsBookmark`.

## Cost
A run that goes on reads again the vertices after the last one that matched.
