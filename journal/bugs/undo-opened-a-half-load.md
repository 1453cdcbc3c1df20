# An undo of some steps of a load opened the half-loaded graph

## Who found it
A tester of the new undo, a model. No release had it.

## How it showed
5,000 documents without their hiding edges were open to consoles.

## Cause
The undo opened the graph whenever it had no conflict.

## Fix
It opens it only if it has undone every step from the load's first. It refuses to undo only some steps of an unfinished update.

## Test
`UndoCommandTest.aJobIsNotTakenForUndoneIfOnlySomeOfItsStepsAre`.

## Cost
After an undo of a load in several ranges, the operator opens the graph.

## What is left
A tester of the last changes to the tools, a model, undid only the second run of an import that had started over. That opened the graph on the first run's rows, since `UndoneJobs` takes a check of position 0 for the load's first step.
The job's state would have to say that an earlier run has left rows. This is open, and has no script yet.
