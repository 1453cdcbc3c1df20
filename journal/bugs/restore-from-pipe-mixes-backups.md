# `restore --url` from a pipe went on from another backup's place

## Who found it

The tester of the operator's tools, a model.

## How it showed

After an interrupted restore of Monday's backup, Tuesday's ended well, and the cluster held some of each.

## Cause

The file was read a second time for its fingerprint, and a pipe is empty by then.

## Fix

The fingerprint is taken from the bytes as they are loaded.

## Test

`DataTest.aRestoreGoesOnOnlyFromTheFileThatItBeganWith`.

## Cost

None.
