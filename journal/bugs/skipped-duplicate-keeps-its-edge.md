# A skipped duplicate's foreign key was loaded

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

With `--skip-duplicate-nodes`, a load was on two trucks.

## Cause

Only the reader of vertices knew which rows were skipped.

## Fix

The skipped rows are found once, and left out for every reader of that table.

## Test

`MisreadsTest.aSkippedDuplicateMakesNoEdge`.

## Cost

One more pass over the vertex files if there are duplicates to skip, and memory for their line numbers; not measured.
