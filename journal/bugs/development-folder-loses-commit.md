# A development build's folder can still open with commits missing

## Who found it
It is what remains of [the folder with older digests](earlier-folder-loses-commit.md), which an earlier tester, a model, found.

## How it showed
Commit 0f39b6a let guards search edges as often as they liked. A later build opens its folder without a warning, decides those commits again, finds that some should have waited, and drops them.

## Cause
That build counted steps differently under the same feature level, and nothing in its log tells it from release 0.3.0.

## Fix
**None; it is still a known issue.** To refuse such a folder would refuse those of 0.3.0 too. A backup that the same build made restores whole.

## Test
`testing/known-issues/upgrade/development-folder-loses-commit.js` shows it. It needs that build.

## Cost
None.
