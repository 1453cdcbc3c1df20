# A stage about one hub had every view start over

## Who found it
The tester of the bounds of routing, a model.

## How it showed
A stage moved 600,000 loads to one bay, and counted each there. A grown join over other labels ended with `too_expensive`.

## Cause
The bay came again in each piece of the list of changes, and its edges were walked each time, until routing gave up.

## Fix
A merged batch remembers the hubs that it has routed, with their aspects, and leaves them out of later pieces. See also [flood-ends-unconcerned-group.md](flood-ends-unconcerned-group.md).

## Test
`FloodTest.aHubThatComesAgainInEachPieceOfACommitIsWalkedOnce`.

## Cost
An entry for each such hub, while the batch is routed.
