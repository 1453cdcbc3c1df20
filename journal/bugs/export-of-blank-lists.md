# An export had a line that no import could take

## Who found it

The tester of the operator's tools, a model.

## How it showed

1,000 vertices with long lists of empty strings went on one line of 18 MB.

## Cause

Lines are packed by the characters of values, and an empty string has none.

## Fix

A commit whose JSON passes a request's limit is halved until it fits. A better estimate was rejected: it moves the cuts, and an interrupted `restore --url` counts batches.

## Test

`ExportTest.everyLineFitsARequest`

## Cost

`restore --url` encodes each commit once more, on its workers. Not measured.
