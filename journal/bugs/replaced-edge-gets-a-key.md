# An edge that was deleted and created again got a key

## Who found it

The tester of what a commit does, a model.

## How it showed

After `DELETE old CREATE (l)-[:ON]->(t)` with the same ends, a later `link` missed the edge or made a second one.

## Cause

The executor knew deleted edges by id, so it could not give that id out again.

## Fix

The new edge takes the id. Each edge value carries how often its id has been created again in the statement, so the old variable still counts as deleted, and deleting it again does nothing.

## Test

`EditionsTest` has the answer at level 2 and at level 3. One scenario of the TCK now replaces an edge, which `WritingTckTest` can't see by comparing two graphs, so it adds one to both counts there.

## Cost

Commits follow the fix from feature level 3. Speed was not measured.
