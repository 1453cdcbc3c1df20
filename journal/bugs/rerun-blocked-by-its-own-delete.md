# An import could not go on once an end of a loaded edge was deleted

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

The rerun said that nothing was loaded, and with the option that it advised it was refused as other input.

## Cause

The check for dangling edges came before the look for a bookmark. With `--skip-dangling-edges`, the missing vertices also decided the batches, and so the bookmark's name.

## Fix

A run that goes on skips the check. A skipped edge keeps its room in its batch, so the graph no longer decides the batches.

## Test

`ImportRerunTest.edgesThatAreLoadedAreNotCheckedAgain`.

## Cost

Batches with skipped edges are smaller; not measured.
