# An old bookmark made a later import skip rows

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

A file was interrupted, edited and loaded. Loading its first version again left about 50,000 edited rows.

## Cause

A bookmark went by content alone, and outlived the import that overwrote its rows.

## Fix

A claim deletes the bookmarks of repeatable input from the same paths, and marks all other repeatable ones as overtaken. A run that finds its own overtaken, finished or of the old form starts over.

## Test

`ImportRerunTest.rowsThatAnotherImportMayHaveOverwrittenAreLoadedAgain`.

## Cost

An interrupted import of CSV starts over if any other import began in between.
