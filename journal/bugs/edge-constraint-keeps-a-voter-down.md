# With a unique constraint on edges, a voter with no log did not start

## Who found it
Two testers, both models: that of the operator's tools, and that of the record of clients' requests.

## How it showed
On 0.9.2, a voter halted at each start with a `NullPointerException` if its graph had a unique constraint on edges and its log was empty.
That is so after `restore --data`, `recover` and `grow`, and for a follower that has copied a checkpoint and taken no entry since. A second `recover` failed in the same way. No data were lost.

## Cause
The fix for [an empty voter beside an old duplicate](empty-voter-refuses-an-old-duplicate.md) reads the entries from the log's first to the checkpoint's. An empty log gives 1 as its first index.
Only a graph with such a constraint reads them, and no test had started one from a checkpoint alone.

## Fix
The range ends with the log. The folders that 0.9.2 left in this state start as they are.

## Test
`OverlookedDuplicatesTest.aFolderWithACheckpointAndNoLogStartsAndCanBeRecovered`, which failed before the fix.
