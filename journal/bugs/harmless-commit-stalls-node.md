# One commit that concerned no view stalled groups and reads

## Who found it
The tester of the bounds of routing, a model.

## How it showed
A commit of 8,000 vans, too small for any of 100,000 watched loads, made groups and reads wait 12 s. It was never released.

## Cause
That of [thresholds-flood-and-starve.md](thresholds-flood-and-starve.md). Starting over cost far more than routing would have.

## Fix
The same. Also, a view with many watches on a key never starts over for changes that it holds back, since it would read each for each watch.

## Test
`FloodTest.aBulkCommitThatConcernsNoViewStartsNoneOver`. No unit test shows the rule for many watches.

## Cost
Sifting for such views has no bound in time, as in 0.3.0.
