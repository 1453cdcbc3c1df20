# `SET x = n` dropped the id

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

`SET r = n` and `CREATE (t:Archive) SET t = n` left out the id of `n` without a word, though `properties(n)` has it.

## Cause

The executor copied only the stored properties.

## Fix

`n` now means `properties(n)`. An edge gets the id as a property. A vertex with another id can't take it, so the statement fails, and `SET t = n {.*, id: t.id}` copies the rest.

## Test

`EditionsTest` has the answer at level 2 and at level 3.

## Cost

Two scenarios of the TCK copy a vertex to an edge and expect no id, and are no longer run. Commits follow the fix from feature level 3. Speed was not measured.
