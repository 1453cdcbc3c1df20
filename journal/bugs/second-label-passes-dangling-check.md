# An end named by its second label passed the check, and failed while loading

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

`:START_ID(Boat)` for a Ferry:Boat of an earlier command stopped the import half way.

## Cause

The look-up matched any label, but a vertex is named by its first.

## Fix

The look-up matches the first label only, so the edge is dangling before anything loads, and the message says why.

## Test

`ImportRerunTest.anEndNamedByItsSecondLabelIsFoundMissingBeforeAnythingLoads`.

## Cost

None that is known; not measured.
