# An upgraded follower deleted a client's data at a truncate

## Who found it

The tester of the fixes to the follower and the import, a model.

## How it showed

A table was truncated while the follower was down for its upgrade. The new follower removed a client's vertex and edge with the table's, and said that it was ready.

## Cause

A copy of an earlier release gets its counts of rows from an audit, which works back from the present through the backlog. That is impossible across a truncate, so it took all that the graph had for rows.

## Fix

The follower stops and asks. The answer is the bookmark's property `may_truncate`, which holds only for the position and the tables that the message named. `own_vertices` is no answer, since it says the opposite.

## Test

`FollowEdgesTest.aTruncateBeforeTheFirstComparisonWaitsForTheUsersWord`.

## Cost

A truncate during the upgrade stops the follower until its user has answered, even if the graph has nothing of theirs.
