# One replaced edge kept a deleted hub from coming back

## Who found it
A tester of the new undo, a model. No release had it.

## How it showed
A depot with 50 trucks was deleted, and one truck was sent elsewhere. The undo changed nothing.

## Cause
A restored vertex was one part with all its edges.

## Fix
A hub comes back without an edge whose other end has a new only edge, unless a policy may follow that type.

## Test
`UndoTest.aHubComesBackWithoutAReplacedEdgeUnlessAPolicyFollowsThat`.

## Cost
Under such a policy the hub still stays deleted.
