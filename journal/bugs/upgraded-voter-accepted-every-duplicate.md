# An upgraded voter accepted every duplicate, and a commit was lost

## Who found it
The tester of the fixes to indexes and constraints, a model.

## How it showed
Three voters of 0.9.0 had accepted a duplicate through a gap that their indexes shared. The first to be upgraded came to lead, and acknowledged another duplicate. The other two refused it, so it was lost. No release had this bug.

## Cause
The guess that every duplicate had been overlooked fitted the log, and stayed in force after the log's end, until level 9.

## Fix
A guess covers only as many duplicates as its replay met.

## Test
`OverlookedDuplicatesTest.itAcceptsNoMoreWhileItsClusterStaysAtLevelEight`. The earlier test missed it, since a lone voter raises its level at once.
