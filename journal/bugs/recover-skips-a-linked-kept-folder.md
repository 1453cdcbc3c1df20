# `recover` passed over a kept folder that was a symbolic link

## Who found it
The tester of the operator's tools, a model.

## How it showed
A replica had the last copy of 20 commits in `set-aside-1`. The operator moved that folder to another disk, as the node's errors advise, and left a link.
`recover` exited with 0, and did not name the folder.

## Cause
The search for kept folders left out every link, which kept it from going round in circles.

## Fix
It follows links, and opens each folder once. Anything that has a kept folder's name and shows none of a node's files counts as unreadable,
so a link to a disk that is not mounted leads to a refusal too.

## Test
`RecoveryTest.aKeptFolderIsReadThroughALinkAndMissedIfThatLeadsNowhere`.

## Cost
An empty folder with such a name must be removed, or overruled with `--choose`.
