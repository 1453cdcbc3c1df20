# A later import overwrote the edges of an earlier one

## Who found it
It was known from [the design of parallel edges](../import-and-export.md#parallel-edges).

## How it showed
Two files of payments had no ids. The second import overwrote the first one's payment between the same accounts.

## Cause
A row with no key is named by its ends and its number within one command.

## Fix
After `1,2,10`, the file `1,2,20` may be a corrected amount or a second payment, and the bytes are the same. Release 0.9.1 therefore only warned.
Now each such row is compared with its edge before anything loads, parallel ones too, and the import is refused if a value would change. `--overwrite-edges` says that the rows are corrections. The same or a longer file needs no option.

The first form compared all rows by a query, which went through all parallel edges for each batch. A rerun with 200,000 of them did not end in three minutes. From the tenth on they are now compared by guards, for which an added property is a difference too.

A tester, a model, found two faults in that. A rerun was refused for a value that a line of JSON in the same command had set, so `NamedValues` now leaves such values out of the comparison (`aRowIsNotRefusedForAValueThatALineOfItsImportSets`).
And a file that had grown cost a refused commit for each pair with many edges, since the guards expected an edge for each new row. The query now counts each pair's edges for them. Pairs that also have edges with keys still cost that commit. Only the tester's script timed this.

Adding an edge would double every corrected row. Telling a correction by the file's path would need a record that stays in the graph, and would still merge a daily `payments.csv`.
The tester of the tools, a model, found that a row with an empty `:KEY` was never compared, since its file has that column. It now is, though such rows of one import still merge (`aRowWhoseKeyIsEmptyHasNone`).
That tester also read that two lists with a NaN each passed for equal, and that guards compared no value with a NaN. Such rows now go to the query, however many edges are parallel (`aValueWithANaNIsComparedLikeAnyOther`).
Edges that come after the check [are now compared too](resumed-import-overwrites-an-edge.md), and the exemption for lines of JSON [is narrower](guarded-line-lets-a-row-overwrite.md).

**Two equal payments still merged, with a warning.** June's `payments.csv` can have the same path and bytes as May's. The command and the graph are then exactly those of a rerun, so no import can get both right.

Release 0.10.0 therefore asks. Any row with no key that meets a stored edge is refused, unless the command has `--overwrite-edges` or `--add-edges`. The comparison of values went, with its 477 lines, and a guard on each edge's absence is all that is left.
A run that goes on knows from its [job](../jobs.md) which rows are its own.

`--add-edges` puts a random tag of the job into each key. Numbering on from the stored edges would have kept most edges without a key, but takes a read for each pair of ends, and races with other writers.

## Test
`ImportRerunTest`: `equalRowsWithNoKeyAreRefusedUntilTheCommandSaysWhatTheyAre`, `aRunThatGoesOnNeitherMeetsNorDoublesItsOwnEdges` and `addedEdgesAreNotAddedAgainAfterARefusal`.

## Cost
A script that reloads edges with no key needs `--overwrite-edges`. If the graph has edges of a type already, the import reads its files once more, and makes a commit of guards for each batch. That was not measured.
