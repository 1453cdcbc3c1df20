# An undo brought vertices back without their edges

## Who found it
A tester of the archive, undo and purge, a model. The tester of a hospital's beds, also a model, met it too.

## How it showed
Consoles were pushed documents whose hiding edge was not back yet, or never came back. An admission returned with no bed.

## Cause
A restored vertex was a part by itself, so that a lost neighbour would not hold up a hub.

## Fix
It is one part with its edges, apart from those to vertices that were deleted since. A large part is a staged commit. See [the design](../undo.md#taking-each-element-back-once).

## Test
`UndoTest.aVertexStaysDeletedIfOneOfItsEdgesCannotComeBack`, `aHubComesBackAtOneRevisionThoughOneNeighbourHasGone` and `aPartThatNoRequestHoldsComesBackAtOneRevision`.

## Cost
One edge that conflicts keeps its deleted vertex from coming back, [but for most hubs](undo-kept-a-hub-deleted.md).
