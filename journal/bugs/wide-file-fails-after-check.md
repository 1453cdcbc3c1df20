# A wide file passed the check and then failed as too large

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

A survey with 150 long headings failed at line 2.

## Cause

A batch's size left out the names of its properties.

## Fix

A batch also ends when its names reach half of a request.

## Test

`MisreadsTest.theBatchesOfAWideFileFitInARequest`.

## Cost

None that is known; not measured.
