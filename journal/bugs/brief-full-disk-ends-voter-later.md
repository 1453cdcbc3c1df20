# A disk that was full for a moment ended the voter later

## Who found it

The tester of the operator's tools, a model.

## How it showed

With 367 MiB free, 16 MiB of log after the disk had been full, the voter exited with `No space left on device`.

## Cause

The next file of the log is made ahead of time, and the failure to make it was kept until the file was needed.

## Fix

If there is no such file, it is made then.

## Test

`SegmentLogTest.aFileThatCouldNotBeMadeAheadOfTimeIsMadeWhenNeeded`

## Cost

None.
