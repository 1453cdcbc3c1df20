# A damaged compressed file loaded in part

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

An export that was cut just after a member, or had a wrong bit in a header, loaded by half with exit code 0.

## Cause

The JDK takes a bad header for the end of the stream.

## Fix

The last member must end where the file does. A file that is cut exactly between two members is valid gzip, and needed [a fix of its own](cut-export-loads-as-whole.md).

## Test

`MisreadsTest.aGzipFileIsReadWholeOrNotAtAll`.

## Cost

None that is known; not measured.
