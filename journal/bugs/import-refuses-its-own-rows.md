# An import refused its own rows

## Who found it
The tester of the connectors' fixes, a model. No release had this.

## How it showed
A large file with an empty `:KEY` repeated a row with a newer value. Its import into an empty graph was refused at that row. A smaller file got a false warning.
A corrected file was also refused if its `id` was like `#1001`.

## Cause
The repeated row was guarded on the absence of its edge, like the first. Only `NamedValues` excused the edge that it then found, and that was full, since it took in every row.
A key counted as the number of a parallel edge by its looks alone.

## Fix
An edge that an earlier batch of this run creates under its guard is neither guarded nor compared again. The batch is remembered by its number, so that it keeps its own guard when it is sent again. If that guard fails, the later rows are compared after all.
Release 0.10.0 [compares no values](later-import-merges-edges.md), so `NamedValues` is gone, and every rerun of such rows takes `--overwrite-edges`.
A key is a number only if no row has it of its own.

## Test
`ImportRerunTest`: `rowsWhoseKeyIsEmptyMergeHoweverManyValuesTheFileHas` and `anIdThatLooksLikeTheNumberOfAParallelEdgeIsAKey`.

## Cost
Each edge with several rows takes some 30 bytes more. A client's change to it between two of its rows can be overwritten, as on any vertex.
