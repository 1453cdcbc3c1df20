# A flat file lost its edges under --skip-duplicate-nodes

## Who found it

The tester of the fixes to the import, a model.

## How it showed

One file gave people, companies and the edges between them. Only each person's first edge was loaded, with exit 0.

## Cause

The rows skipped as vertices were skipped by every table of edges in the same file.

## Fix

Only a foreign key follows the skipped rows. `--edges` is none if the header starts with both ends, or if the file gives several tables of vertices.

## Test

`MisreadsTest.aFlatFileKeepsTheEdgesOfRepeatedVertices` and `edgesWithBothEndsStatedAreNoForeignKey`.

## Cost

None that is known; not measured.
