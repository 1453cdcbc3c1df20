# A numbered parallel edge was overwritten by another row

## Who found it

The tester of the clients and connectors, a model.

## How it showed

The ids PO, PO and PO#2 gave two edges.

## Cause

Numbering did not look whether a row had that key.

## Fix

Such a number is passed over.

## Test

`MisreadsTest.aNumberedKeyTakesNoOtherRows`.

## Cost

None that is known; not measured.
