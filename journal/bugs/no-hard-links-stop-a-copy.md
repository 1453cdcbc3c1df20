# Without hard links, a replica on a small disk could not take a copy

## Who found it

The tester of the fix that keeps a replica's files, a model. No release had this bug.

## How it showed

On a disk of 120 MiB that refuses hard links, a replica that needed a copy exited at every start.

## Cause

It copied its old files to keep them, and took the lack of room for a fault.

## Fix

At first it warned and went on without the old files, which [could lose a last copy](newest-kept-files-go-first.md). It now moves them, which takes no room.

## Test

`KeptHistoriesTest`.

## Cost

None.
