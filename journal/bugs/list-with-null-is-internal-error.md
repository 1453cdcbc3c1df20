# A list with a null in a lookup gave `internal`

## Who found it

The tester of what a commit does, a model.

## How it showed

`MATCH (t:Truck {tags: ['cold', null]})` in a commit was refused once the label had an index.

## Cause

The index compared the sought value as a stored one, and no stored list has a null.

## Fix

A value that no property can hold finds nothing, and the index is not asked.

## Test

`EditionsTest` has the answer at level 2 and at level 3.

## Cost

Commits follow the fix from feature level 3. Speed was not measured.
