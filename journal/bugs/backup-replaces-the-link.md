# A backup replaced a symbolic link, and left its target old

## Who found it

The tester of the operator's tools, a model.

## How it showed

The command exited with 0, and the volume that the link led to kept the old backup.

## Cause

The draft was renamed over the link.

## Fix

`OutputFile` follows the link first, also where nothing is there yet.

## Test

`CommandsTest.aBackupGoesWhereALinkLeads`

## Cost

None.
