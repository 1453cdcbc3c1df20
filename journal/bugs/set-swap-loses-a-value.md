# A swap in SET lost a value

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

`SET t.driver = t.relief, t.relief = t.driver` stored one name twice, and the other was gone.

## Cause

Each item of a `SET` was computed and written before the next.

## Fix

The checker turns each run of neighbouring items that name properties of one subject into one `+=` of a map, so the executor needed no change. Runs end at another subject, a computed name, a label or the end of a `SET`.

## Test

`EditionsTest` has the answer at level 2 and at level 3.

## Cost

Commits follow the fix from feature level 3. Speed was not measured. A run is now one change in place of several, and its values are weighed twice.
