# A development build's folder opened with commits missing

## Who found it
It is what remained of [the folder with older digests](earlier-folder-loses-commit.md), which an earlier tester, a model, found.

## How it showed
Commit 0f39b6a let guards search edges as often as they liked. A later build opened its folder without a warning, decided those commits again, found that some should have waited, and dropped them.

## Cause
That build counted steps differently under the same feature level. We believed that nothing in its log told it from release 0.3.0. That was wrong: side by side,
each entry of the release is 8 bytes longer, since it also names the voters' smallest heap.

## Fix
The search for older digests now also refuses a log with a commit whose entry is of level 2 and has a limit on the graph, but no heap. A leader of 0.3.0 learns the two together. The node halts
before it changes anything, and says to restore a backup that the same build made.

The heap came with commit 8e703c60, and the new count 49 minutes later with c17a53a3. The builds between those two write entries in the form of the release's, so no node can tell their folders.
None of them was released, or is kept.

## Test
`EntryTest.aLimitWithNoHeapTellsADevelopmentBuild`. `ReleasedDataTest` shows that the folder of 0.3.0 still opens.

## Cost
A folder of that build is refused even if none of its commits would be decided otherwise.
