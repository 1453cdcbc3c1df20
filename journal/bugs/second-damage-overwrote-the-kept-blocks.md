# A second damage overwrote the archive's only copy of later blocks

## Who found it
A tester of the clients and the operator's tools, a model.

## How it showed
The file that had been cut after one damage replaced the copy that was kept of the whole file.

## Cause
A span had one name for such a copy.

## Fix
The copies are numbered.

## Test
`ArchiveFilesTest` damages each byte in turn, and expects a copy of each damaged file.

## Cost
None is known.
