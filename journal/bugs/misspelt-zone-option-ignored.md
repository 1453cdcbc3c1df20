# A misspelt time zone option was ignored

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

`{time-zone:Europe/Berlin}` was read as UTC.

## Cause

A heading's options were never checked.

## Fix

An unknown option is refused, and so are round brackets after a time's type.

## Test

`MisreadsTest.aMisspeltOptionIsRefused`.

## Cost

None that is known; not measured.
