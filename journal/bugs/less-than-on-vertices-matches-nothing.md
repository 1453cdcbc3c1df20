# `a < b` on vertices matched nothing

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

`WHERE a < b` was null for every pair of vertices, edges, paths or maps, so a `none` guard that was written so always held.

## Cause

`Equality.inOrder` had no case for them.

## Fix

Vertices, edges and paths compare as `ORDER BY` sorts them. Maps compare by size, then keys, then values, where a null leaves the answer open.

## Test

`AnswersTest` for reads and views. `EditionsTest` has the answer at level 2 and at level 3.

## Cost

Commits follow the fix from feature level 3. Speed was not measured.
