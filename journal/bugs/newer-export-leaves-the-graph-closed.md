# An import succeeded, and left the graph closed

## Who found it

The tester of the fixes to the follower and the import, a model.

## How it showed

The import of an export was killed, and a newer export replaced its file. That loaded and exited with 0, but consoles got `unavailable` from then on. The advice was to finish a load whose file was gone.

## Cause

The killed load's mark stayed, and the later import only printed a note about it.

## Fix

The import exits with 1 if the graph stays closed and no other load is at work. The advice covers a file that is gone.

The first idea was to let an export from the same path replace the mark. That is unsafe: the killed load may have left a vertex without the edge that hides it, and the newer export may have neither.

## Test

`HalfLoadedTest.aNewerExportFailsWhileAKilledOneKeepsTheGraphClosed`.

## Cost

Someone must still open the graph by hand, also after an export was corrected before its refused line. An import may wait five seconds to see whether the other load moves.
