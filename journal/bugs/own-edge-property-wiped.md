# An update wiped the user's properties on a foreign key's edge

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A client set `dock` on such an edge. An `UPDATE` of another column removed it.

## Cause

PostgreSQL doesn't send the old foreign key, so each update unlinked every edge of that type and linked one again.

## Fix

The follower reads the rows' present edges from the graph, and unlinks only those that now lead elsewhere. The user's own edges of that type to other labels stay too.

## Test

`FollowEdgesTest.anUpdateKeepsTheUsersOwnEdgesAndTheirProperties`.

## Cost

A batch with updates of such rows waits for the one before it, and makes a read. `docs/postgres.md` has the figures.
