# An upgrade left a gap in the archive

## Who found it
The tester of upgrades, a model, on 0.11.1.

## How it showed
`abreast archive` of the older release exited when the feature level rose. By the time that it was upgraded, the nodes had dropped the commits. `abreast backup` failed too.

## Cause
Both checked the level of bytes that they only store.

## Fix
They check only headers and checksums, which every level shares. Replaying a block or loading a backup still needs its level. The commands of 0.11.1 can't be changed, so the steps of an upgrade have them upgraded first.

## Test
`ArchiveFilesTest.blocksAndBackupsOfALaterReleaseAreStoredButNotReplayed`. `scripts/rolling-upgrade.mjs` runs both commands through an upgrade from 0.11.1.

## Cost
No later level may change a block's header, or a backup's frames and head.
