# A part of a composite id was checked only while loading

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

A version "2.0" stopped the import after 47,000 rows, and the advised option changed nothing.

## Cause

The parts were first parsed when they became properties, and without regard to `--id-type`.

## Fix

They are parsed in the check too, and `--id-type string` lets such a part be text.

## Test

`MisreadsTest.thePartsOfACompositeIdAreChecked`.

## Cost

None that is known; not measured.
