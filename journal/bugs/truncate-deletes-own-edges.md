# Truncating a join table deleted the user's own edges

## Who found it

The tester of the clients and connectors, a model.

## How it showed

An edge of the table's type, to a label of the user's own, went with a `TRUNCATE`.

## Cause

The follower unlinked every edge of that type from each start. A deleted row also took the user's parallel edges between its ends.

## Fix

It removes only edges with no key, and names them one by one at a start that has edges to other labels. Naming all would have cost memory for each row of a large table.

## Test

`FollowEdgesTest.theUsersOwnEdgesOutlastAJoinTablesRows`

## Cost

One more read for each 2,000 starts at a `TRUNCATE`; not measured.
