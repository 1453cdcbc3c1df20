# A type on a foreign key changed ids that were already checked

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

`truck_id:string` doubled every truck, and `truck_id:long` merged two or failed half way.

## Cause

Any heading could set a label's id type, at any time.

## Fix

An end's heading has no say over a label that has files of its own. Any other heading is refused if its type would change an id that has been read.

## Test

`MisreadsTest.aForeignKeysTypeLeavesItsTargetsIdsAlone` and `aLaterHeadingCannotChangeIdsThatAreChecked`.

## Cost

None that is known; not measured.
