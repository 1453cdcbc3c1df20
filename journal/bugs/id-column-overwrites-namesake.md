# An id overwrote a column of the same name

## Who found it

The tester of the clients and connectors, a model.

## How it showed

With `plate:ID,plate`, the second column's values were lost, with no note.

## Cause

The id's property was set after the check for two columns of one name.

## Fix

A row in which the two differ is refused. Refusing the header would have stopped files that merely repeat the id.

## Test

`MisreadsTest.anIdNeverOverwritesAnotherValueOfItsName`

## Cost

None.
