# A new copy deleted the user's own data

## Who found it
The tester of import, `update` and the follower, a model.

## How it showed
`--recopy` deleted the user's edges and properties at rows that still existed. It deleted 500 of their vertices when a new table had the name of their label, and a vertex that was acknowledged during the copy.

## Cause
It deleted every vertex under the old and the new labels, skipped the check that a new label is unused, and reserved only the old ones.

## Fix
It [mends the copy](../mending-a-copy.md), reserves all its labels, and refuses beforehand what it can't prove to be its own.

## Test
`FollowRecopyTest`: `itMendsTheRowsAndLeavesTheUsersData` and `itDeletesTheUsersDataOnlyOnRequest`.

## Cost
A second reading of the tables, and a hash of each row in the follower's heap. Taking over a label now takes `--delete-own-data`.
