# An update applied twice after a wipe of the graph had been undone

## Who found it
A tester of the changes to undo, import, `update` and the follower, a model.

## How it showed
An update that added 100 to each balance was interrupted. The graph was emptied by mistake, and `abreast undo` brought it back. The same command started afresh, and 400 accounts got 200.

## Cause
An update took an emptied graph for proof that the vertices it had changed were gone for good.

## Fix
It refuses, as an import does, and prints one command for starting afresh and one for going on.

## Test
`BulkUpdateTest.noStatementMeetsItsPlaceAndAfterAnEmptiedGraphItAsks`.

## Cost
After a graph has been emptied and loaded anew, an interrupted update takes one more command.
