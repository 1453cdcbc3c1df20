# An import refused its rerun over two files with a row for one edge

## Who found it
The last tester of the connectors in 0.9.2, a model. Only that release had this.

## How it showed
One file had an empty `:KEY`, and a later one had no key for the same ends, and other values. The first run merged them, and the second was refused at the first file's row.

## Cause
A stored value is excused if the input itself sets it. Those values were gathered only from files whose rows merge.

## Fix
If the graph has edges of such a type, they are gathered from all files, for the edges that have several rows.

## Test
`ImportRerunTest.twoFilesWithARowForOneEdgeCanBeLoadedAgain`.

## Cost
Such an import reads those files once more.
