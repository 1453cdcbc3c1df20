# Loads reported success over a closed graph

## Who found it
The tester of the connectors and tools, a model.

## How it showed
The restore of a half-loaded graph's backup exited with 0. So did the import of an export beside an abandoned one, while a CSV import was at work.

## Cause
The restore ignored that the graph stayed closed. The import took any moving bookmark for a load that would open it.

## Fix
`restore --url` fails as an import does, and `export` and `restore --data` warn. An import that is safe to repeat counts only if the mark names it. Others still count, since one that goes on from a refused line has another id, and only those with an export can begin in a closed graph.

## Test
`HalfLoadedTest.everyCommandThatCarriesAClosedGraphSaysSo` and `aMovingImportThatOpensNothingDoesNotHideAnAbandonedLoad`.

## Cost
None.
