# A restore left out what the archive stored during a backup

## Who found it
A tester of the archive, undo and purge, a model.

## How it showed
The archive died during its periodic backup. A restore had 82 of 275 commits, and `--check` passed.

## Cause
Those blocks wait in a spool, which only the writer read, and which was not flushed.

## Fix
Readers go on from the last span's blocks into the spool, and the spool is flushed.

## Test
`ArchiveFilesTest.spooledBlocksOutlastAKillAtEachStepOfTheirBackup`.

## Cost
Two flushes a second during a backup, as at other times.
