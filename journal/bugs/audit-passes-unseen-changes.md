# The audit passed changes to an unlogged partition

## Who found it

The tester of a fix to the follower, a model.

## How it showed

Rows with a large text were loaded while their partition was unlogged, and updated once it was logged. Their vertices never got the text. A foreign key that was mapped only as an edge, and set to `NULL` while unlogged, kept its edge.

## Cause

An update leaves out a large value that it doesn't change, and the audit then let the whole row pass. Of edges, it asked only whether the expected ones were there.

## Fix

`StreamedRows` keeps a digest of each value, and the key that the row had in the graph. What was never sent is compared with the graph under that key. A key that is `NULL` must have no edge, unless a property already shows that it was `NULL` before.

## Test

`FollowPartitionsTest`: `aLaterUpdateHidesNoLargeValueThatWasWrittenUnlogged` and `aForeignKeyThatIsOnlyAnEdgeIsNotClearedUnseen`. `largeValuesThatStayThroughARewriteAreFollowed` guards against needless stops.

## Cost

An audit holds four bytes for each value of a row in the backlog, in place of one digest for the row. A user's own edge that looks just like that of such a `NULL` key now stops the follower after a rewrite. Speed was not measured.
