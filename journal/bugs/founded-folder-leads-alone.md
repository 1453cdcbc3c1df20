# A copy of a recovered folder could lead alone

## Who found it

The tester of growth and recovery, a model. [The design of `grow`](../growing-from-one-voter.md) names the same hole as its reason for writing the voters into the new folder.

## How it showed

An only voter's folder was recovered, copied, and started as one of three. Put back to the copy, with its old list of one and the others paused, it gave out a revision again under the same cluster id.

## Cause

`recover` and `restore --data` leave a folder that takes any list of voters. Until its first start it is a good folder for a cluster of one, and so is a copy of it.

## Fix

A folder that has never run takes another id if it starts as an only voter, before any peer hears of it (`LoneFounding`). The copy is then a separate cluster, as an empty folder
with that list would be. Nodes and clients of the three refuse it. A new client that dials it first can't tell, as with any stray cluster that has the secret.

The second id follows from the first, so a start that is killed between the new checkpoint and the new identity is finished by the next. No format changes.
At first, a start alone that failed, as on a port in use, bound the folder to that address for good. Now a folder that has still not run takes a further id whenever its only voter changes or it gets several. The commands no longer print an id.

To tell both commands the voters, as `grow` is told, was not built. As an option it would leave the hole as the default, and as a demand it would break every script that restores a backup.

## Test

`RecoveredFolderTest`, and `testing/old-disks/recover/copy-of-founder.js` on real processes.

## Cost

That first start writes the checkpoint once more.
