# Without hard links, a replica on a small disk could not take a copy

## Who found it

The tester of the fix that keeps a replica's files, a model. No release had this bug.

## How it showed

On a disk of 120 MiB that refuses hard links, a replica that needed a copy exited at every start.

## Cause

It copied its old files to keep them, and took the lack of room for a fault.

## Fix

If that fails on a disk that is short of room, it warns and goes on, as it would have deleted them next. Any other failure still stops it.

## Test

`ReplacedFilesTest.onlyALackOfRoomLetsACopyGoOnWithoutKeepingTheOldFiles`.

## Cost

None.
