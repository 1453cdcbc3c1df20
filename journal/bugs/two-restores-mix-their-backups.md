# Two restores that started together mixed their backups

## Who found it
The tester of the fixes to disks and recovery, a model.

## How it showed
Two runs of `restore --url` with different backups both exited with 0. The graph was open, and held a mixture that neither backup had.

## Cause
Each found the cluster empty by a read, and then wrote its bookmark with no condition on that.

## Fix
A run counts the vertices again once its bookmark is written. The later of two always sees the other's bookmark or data. It takes its own bookmark out, and is refused.

## Test
`RestoreTest.aRestoreThatAnotherHasOvertakenLoadsNothing` failed without the fix.

## Cost
Two runs that write their bookmarks in the same moment are both refused, as in the tester's scene. The cluster is then empty, and either can be run again.
