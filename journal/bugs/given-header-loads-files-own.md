# Under `--header`, a file's own header loaded as a row

## Who found it

A tester of the import's fixes, a model.

## How it showed

`id,title` under `--header id:ID,name` gave a vertex with the id "id".

## Cause

One matching word was taken for chance unless it equalled a whole heading, type included.

## Fix

A heading's name in its exact case is no chance either.

## Test

`MisreadsTest.aFilesOwnHeaderIsNoRowUnderAGivenOne`

## Cost

A headerless file whose first row has a column's very name as a value is refused, with advice.
