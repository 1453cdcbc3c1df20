# The date 240105 was read as the year 2401

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

A column declared `date` gave 2401-05-01.

## Cause

Cypher's dates may be a year and a month with no hyphen.

## Fix

The import refuses six digits whose middle pair can be a month.

## Test

`MisreadsTest.aDateOfSixDigitsIsRefused`.

## Cost

None that is known; not measured.
