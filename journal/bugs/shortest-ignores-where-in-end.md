# A condition in the end of a shortest path did not steer the search

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

`ANY SHORTEST (a)-[r]->+(z WHERE all(e IN r WHERE e.open))` gave no row though there was an open detour.

## Cause

The conditions of the first and last vertex were put with the clause's `WHERE`, which filters the chosen paths.

## Fix

They are treated as the `WHERE` of `shortestPath()` is: `all()` and `none()` become tests of each step, and any other use of the path is refused with `unsupported`.

## Test

`AnswersTest` and `RefusalTest`.

## Cost

`(z WHERE size(r) > 2)` is now refused, where Neo4j answers it. Commits cannot search, so no feature level is needed. Speed was not measured.
