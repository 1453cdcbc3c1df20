# A group ended with `internal` when its view stopped sharing

## Who found it
The second tester of the live engine, a model.

## How it showed
A query that returns a property of a vertex from a list threw an index error when its user joined a second team.

## Cause
One plan knows that the column is plain, and the other exports it to a further place in the row. A diff read the old rows by the new result's places.

## Fix
Each result reads its own rows, and the visible rows are compared if either result hides a key.

## Test
`CheapQueriesTest.aViewThatStopsSharingComparesItsRowsWithThoseOfTheOtherPlan`.

## Cost
None is expected. Not measured.
