# A checkpoint could truncate a replica's kept files

## Who found it

The tester of the fix that keeps a replica's files, a model. No release had this bug.

## How it showed

A replica was killed just as it put a copy in place. Its next whole checkpoint cut a file in `before-copy-1` from 20 MB to 3 MB, and `recover` failed there.

## Cause

The old checkpoint still had both its names, and a replaced checkpoint is freed a little at a time, by truncating it.

## Fix

A file with a second name is only unlinked. That also protects `before-recovery-N`.

## Test

`ReplacedFilesTest.aLaterCheckpointDoesNotShrinkAKeptFileThatAKillHasLeftBehind`.

## Cost

None.
