# The follower kept the old name of a renamed table

## Who found it

The tester of the connectors, a model. The manual had it as a caveat.

## How it showed

A mapping included a `regclass` column. After a rename, two rows that were equal in PostgreSQL differed in the graph.

## Cause

PostgreSQL sends such a value as a name, and sends nothing at a rename. Only the default mapping left these columns out. It also missed them in a key, a composite and a range.

## Fix

No mapping may read a column whose type holds such a name at any depth. The default mapping leaves out a table with such a key.

## Test

`FollowTest.theNameOfAnObjectIsNeverCopied`.

## Cost

A copy that has such a column needs `--recopy` without it.
