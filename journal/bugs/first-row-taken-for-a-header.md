# A first row was taken for a header

## Who found it

The tester of the fixes to the import, a model.

## How it showed

Under `--header user,group`, the row `user:anne,group:eng` was dropped in silence. `1,role:admin` and `ID,Idaho` were refused.

## Cause

Any word after a colon counted as a type, and one field of two in any letter case made a row look like a header.

## Fix

Only a known type or role is taken off a name. Under `--header`, a single field that matches only in another spelling is chance.

## Test

`MisreadsTest.aFirstRowThatResemblesTheGivenHeaderIsLoaded`.

## Cost

None that is known; not measured.
