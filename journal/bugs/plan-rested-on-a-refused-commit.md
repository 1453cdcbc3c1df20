# A plan that was made during a refused commit stayed wrong

## Who found it
The tester of the cluster under faults, a model, from a lead of the tester of what apply depends on.

## How it showed
A query with a chain was first planned while a commit with a new edge type was being applied. That commit was refused. When the type later came with other labels at its ends, reads and pushes lacked rows.

## Cause
`ListOwners` and `PropertyTypes` know their facts by a name's number. A refusal takes numbers back, and a new name may take over an unused one. Neither raised `schemaVersion`, so the plan was never checked again.

## Fix
`schemaVersion` rises whenever a label or a type loses its number. Nothing is said of a property's type until its name has been accepted.

## Test
`ListOwnersTest.nothingThatWasLearnedDuringARefusedCommitOutlastsIt`.

## Cost
After a refused commit with a new label or type, each view checks its plan once. Not measured.
