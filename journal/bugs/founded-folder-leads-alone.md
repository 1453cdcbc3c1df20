# A copy of a recovered folder can lead alone

## Who found it

The tester of growth and recovery, a model. [The design of `grow`](../growing-from-one-voter.md) names the same hole as its reason for writing the voters into the new folder.

## How it showed

An only voter's folder was recovered, copied, and started as one of three. Put back to the copy, with its old list of one and the others paused, it gave out a revision again under the same cluster id.

## Cause

`recover` and `restore --data` leave a folder that takes any list of voters. Until its first start it is a good folder for a cluster of one, and so is a copy of it.

## Fix

**None; it is a known issue.** The copy must be made between the command and the first start, with a list of one. To close it, both commands would have to be told the voters, as `grow` is.
As an option, that would leave the hole as the default. As a demand, it would break every script for 0.7.0 that restores a backup.

To try: draw the cluster's id at the folder's first start. A copy would then be another cluster, as an empty folder with that list is. The id is in the checkpoint's header, and both
commands print it, so this changes a format and an output. It would also not stop a new client, which knows no id yet.

## Test

`testing/known-issues/recovery/founded-folder-leads-alone.js` shows it.

## Cost

None.
