# A `regclass` kept a renamed table's old name

## Who found it

The tester of the clients and connectors, a model.

## How it showed

The table was renamed, and the graph went on with the old text.

## Cause

Such a value is stored as a number, and no row changes when its name does.

## Fix

The default mapping leaves out the types that name an object, with a note. Watching every object that a row might name was not built, so a mapping that has such a column, as an earlier copy's does, still keeps old names.

## Test

`FollowTest.theNameOfAnObjectIsLeftOut`

## Cost

A new copy lacks these columns unless its mapping adds them.
