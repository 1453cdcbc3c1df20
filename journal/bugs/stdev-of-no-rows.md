# stDev() of no rows was 0

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

`stDev()` and `stDevP()` of no rows gave 0.0, where Neo4j gives null.

## Cause

No rows were treated as one row is.

## Fix

They give null.

## Test

`AnswersTest`. `EditionsTest` has the answer at level 2 and at level 3.

## Cost

Commits follow the fix from feature level 3. Speed was not measured.
