# An import loaded a file that had changed since its check

## Who found it
The tester of the connectors and tools, a model.

## How it showed
An export was emptied during its import, which printed `Loaded` and opened the graph. A half-written CSV file stored 12 for 123456.

## Cause
Each pass opened the path anew, and nothing compared the passes.

## Fix
The first pass keeps a checksum for each 64 KiB, and later ones compare a block before they use it. One comparison at the file's end would have come after the wrong rows were loaded.

## Test
`ChangedFileTest`.

## Cost
A checksum in each pass, which was not measured. A file that is replaced or grows during an import now stops it.
