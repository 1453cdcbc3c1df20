# A truncate deleted a client's own vertices and edges

## Who found it

The tester of the clients, the connectors and the operator's tools, a model.

## How it showed

`TRUNCATE` removed a client's vertex under the table's label, and its edge of a join table's type. `DELETE FROM` kept both.

## Cause

PostgreSQL doesn't say which rows a truncate removed, so the follower emptied the whole label.

## Fix

A vertex whose id the key's type can't give is spared. For the rest, the bookmark counts each table's rows, and the follower stops if a truncate would remove more than that.

A copy of an earlier release gets its counts from its first audit. If that audit's backlog has a truncate already, nothing shows how many rows there were, so the follower [stops and asks](upgraded-follower-truncates-your-own-data.md).

## Test

`FollowEdgesTest.aTruncateRemovesNothingOfTheUsersOwn`.

## Cost

Each commit of the follower writes a number for each table, and a truncate counts the label first. Neither was measured.
