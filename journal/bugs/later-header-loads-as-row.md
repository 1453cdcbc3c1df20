# A later file's header loaded as a vertex

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

With its columns in another order or case, the header became a row, and values went under the wrong names.

## Cause

Only an identical header was known, and headings with no name, such as `:START_ID`, all looked alike.

## Fix

A later file is read by its own header. A first row with half of the header's names is refused, as is a header further down. A byte-order mark at the start of a row is dropped.

## Test

`MisreadsTest.aLaterFilesColumnsGoByItsOwnHeader`, `aLaterFileMayHaveItsEndsTheOtherWayRound` and `anotherHeaderIsNoRow`.

## Cost

None that is known; not measured.
