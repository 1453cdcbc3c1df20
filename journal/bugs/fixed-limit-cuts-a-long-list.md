# A definition that fixed `$limit` cut a long list in silence

## Who found it

The tester of the clients, a model.

## How it showed

The list showed 50 of 200 rows, with `hasMore` false.

## Cause

A node ignores a parameter that the definition fixes, and the client cannot read a named query.

## Fix

A list of a named query has one more member, with a limit of 0, and is refused if that has rows. This also catches a written `LIMIT 50`. Having the node refuse another value for a fixed parameter would not, and would break callers that give every member the same parameters. A query that computes a smaller limit from `$limit` is not noticed. The manual now says that it must end with `LIMIT $limit`.

## Test

`clients/js/test/pages-on-a-node.js`.

## Cost

One more member for each such list.
