# An export was refused by its graph's constraints

## Who found it
The tester of the connectors, a model.

## How it showed
A vertex of 1.1 million characters came a property at a time, and `IS NOT NULL` refused the first line.

## Cause
The export cut a vertex or an edge at the size of a batch, though a request holds 16 times as much.

## Fix
A file cuts only what fits no request. Such a vertex still needs its constraints to come after the import. `restore --url` keeps the old cuts, on which an interrupted run counts, and adds constraints last.

## Test
`ExportTest.aVertexThatFitsARequestIsOneChange`.
`testing/known-issues/connectors/export-of-a-huge-vertex-breaks-a-constraint.js` shows what is left.

## Cost
None.
