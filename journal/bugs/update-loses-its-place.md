# An update lost its place, and applied twice

## Who found it
The tester of import, `update` and the follower, a model. [The entry on jobs](../jobs.md) had suspected it.

## How it showed
A sweep of vertices with no edges deleted an interrupted update's bookmark, and the rerun doubled 2,150 of 10,000 prices twice.
A rerun that began while the first run still hung, and connected after its end, repeated the whole update.

## Cause
The place was in an ordinary vertex, which any statement could meet, and its end left no trace.

## Fix
The place is in a job. Each run takes it with a new token, and a batch checks that token and the count of batches. Runs no longer share the work, since a count names a place only within one run.
The job's end is remembered with a time, and a run that began before that refuses. A bookmark of an earlier release is turned into the job in one commit.
The job reserves the label `_Update`, so that an earlier command, which can't see jobs, does not start the update afresh.

A job outlives `MATCH (n) DETACH DELETE n`, which the vertex did not, so an update whose graph was emptied [asks what to do](update-twice-after-an-undone-wipe.md). One that fails at its first vertex ends its job, since a cluster holds only 1,000.
The special batches for a full graph went, as a job needs no room in it.

## Test
`BulkUpdateTest`: `noStatementMeetsItsPlaceAndAfterAnEmptiedGraphItAsks` and `aRunThatBeganBeforeAnotherEndedChangesNothing`. `ReleasedClusterTest` finishes the updates that earlier releases left.

## Cost
Updates need feature level 11. Runs on different machines need clocks that agree. While an update's job is open, an earlier release's `abreast update` is refused.
