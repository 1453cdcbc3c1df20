# Without hard links, a replica gives up its newest kept files first

## Who found it

The tester of the last repairs to replicas, long guards and React, a model.

## How it showed

On a disk with no hard links and room for one kept folder, a second copy kept nothing, and the older folder stayed.

## Cause

`ReplacedFiles.keep` [gives up for lack of room](no-hard-links-stop-a-copy.md) without deleting an older folder.

## Fix

**None was tried; it is a known issue.** To try: delete the oldest folder that nobody has opened, and try again.

## Test

`testing/known-issues/recovery/newest-kept-files-go-first.js` shows it.

## Cost

None.
