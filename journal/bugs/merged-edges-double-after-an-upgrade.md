# The same import doubled the edges that an earlier release had merged

## Who found it
A tester of the changes to undo, import, `update` and the follower, a model.

## How it showed
A nightly import with `--merge-parallel-edges` of a file with an `id` column ran on 0.11.1 and then on the new build. It exited with 0, and every edge was there twice.

## Cause
[The `id` had become the key](merge-option-ignores-ids.md) under that option, and nothing looked for the edges with no key that the same rows had made before.

## Fix
Such an import is refused before it loads anything if an edge with an `id` but no key lies between the ends of a row. The message gives the command that deletes those edges.
We chose not to give them keys by ourselves, since one such edge may hold the properties of several rows.

## Test
`ImportRerunTest.rowsWithIdsAreNotLoadedBesideTheEdgeThatTheyWereMergedInto`.

## Cost
Such an import scans the edges of its types once. If it finds one of that kind, it reads its files once more, with a query for each batch.
