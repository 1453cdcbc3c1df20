# A zip from Windows was refused with a false cause

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

An accent in the entry's name gave "invalid CEN header", and CITIES.ZIP gave "not UTF-8".

## Cause

Names were decoded as UTF-8, and endings matched only in lower case.

## Fix

Names may be any bytes, and endings in any case.

## Test

`MisreadsTest.aZipFromWindowsIsRead`.

## Cost

None that is known; not measured.
