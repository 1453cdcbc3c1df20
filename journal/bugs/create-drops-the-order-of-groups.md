# After CREATE or MERGE, an aggregate forgot the order of its rows

## Who found it

The tester of what a statement means, a model. Release 0.7.0 has it too.

## How it showed

A statement created a route, unwound its parcels and grouped them by stop. It stored the stops alphabetically. With `MATCH` in place of `CREATE`, they kept the list's order.

## Cause

The checker took what a write binds for the matches of a pattern, which are in no order. An aggregate ignores the order of lists that were unwound from such rows.

## Fix

A `CREATE`, and a `MERGE` whose vertices are all bound or named by id, count as a `MATCH` by id does. Any other `MERGE` still counts as the same `MATCH` would.

## Test

`StatementFormsTest.groupsKeepTheOrderOfTheirFirstRowsAfterAWriteThatGivesOneRow`.
