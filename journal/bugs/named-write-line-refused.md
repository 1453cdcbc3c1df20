# A line that called a named write was refused with a false cause

## Who found it

The tester of the import, a model.

## How it showed

The message was "unexpected end of the query". A guard with a named query got the same.

## Cause

The check parsed the empty text that stands beside a name.

## Fix

A named guard is left to the cluster, and loads. A call of a named write is refused as that: it must be a commit's only change, so it can't carry the bookmark.

## Test

`MisreadsTest.aCallOfANamedWriteIsRefusedAsThat`, `ImportRerunTest.theFirstLinesGuardNeverSeesTheBookmark`

## Cost

None.
