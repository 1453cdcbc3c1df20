# A wildcard left files out

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

`--nodes Truck=trucks*.csv` loaded trucks.csv and not trucks2.csv.

## Cause

The name is a regular expression.

## Fix

It is refused if, read as a shell would, it names a file that the expression does not.

## Test

`MisreadsTest.aWildcardThatWouldLeaveFilesOutIsRefused`.

## Cost

None that is known; not measured.
