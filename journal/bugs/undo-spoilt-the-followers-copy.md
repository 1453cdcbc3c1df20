# An undo took back the follower's commits

## Who found it
A tester of the import, `update` and the follower, a model.

## How it showed
The follower went on from its place, and the graph was for good a state that PostgreSQL never had.

## Cause
The undo never looked at a commit's steps for jobs.

## Fix
It passes over commits with a step of a follower's job, and says how many.

## Test
`UndoCommandTest.aFollowersCommitsStay`.

## Cost
None is known.
