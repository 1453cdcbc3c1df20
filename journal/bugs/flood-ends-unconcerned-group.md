# A commit ended a group that it did not concern

## Who found it
The tester of the bounds of routing, a model.

## How it showed
A join had grown past the limit of one evaluation. A commit of 6,000 notes changed no rows, and the join ended with `too_expensive`.

## Cause
A flood had every watcher of the key start over, which was never released. And a view that started over, for any reason, had only the limit of a first evaluation, as in 0.3.0.

## Fix
A view starts over in a flood only if that is cheap, judged by its last evaluation and its advances since. An evaluation from nothing may also take the work of the advances by which the view has grown.

## Test
`GrowthTest`, and `FloodTest.aViewThatAFloodPassesByFollowsItToTheEnd` for the watches that stay.

## Cost
An old view that runs away is stopped later, at up to 200 million steps. A view that has become dearer with no advance, because its sieves held the new elements back, can still pass the limit when it starts over.
