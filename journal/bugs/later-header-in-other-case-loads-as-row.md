# A later file's header in other capitals loaded as a row

## Who found it

The tester of the clients and connectors, a model.

## How it showed

After `id,lat,lon`, a file that began with `ID,Latitude,Longitude` gave a vertex `ID`, and all numbers became text.

## Cause

The key's name was compared exactly, and under half of the names matched.

## Fix

Where the first file has a header, the key's name counts in any case.

## Test

`MisreadsTest.aLaterHeaderThatNamesTheKeyInAnotherCaseIsNoRow`

## Cost

A later file with no header whose first id is `ID` is refused, with the advice to put the header above it.
