# After ten quiet minutes, a commit ended a running join

## Who found it
The second tester of the live engine, a model.

## How it showed
A join by `email` over 200,000 customers lost its idle index. The next commit of 200 orders ended its group with `too_expensive`.

## Cause
Without an index, a seek scans its label once for each row. Only a new group waited for its indexes.

## Fix
Two mechanisms, since neither covers every case.

- An advance whose scans have cost two million steps makes a `ValueTable`, a sorted array of hashes and handles, and drops it at its end.
  It works at any revision, but only for `=` and `IN`, and only if it fits in a quarter of the view's free memory.
- An advance that ends with `too_expensive` and has missed an index stays away until the index is built, and its view starts over
  at a newer revision. That also covers ranges and areas. If the node can't build the index, the group ends as before.

The table alone failed at first. A scan looked like a row with a huge fan-out, so the view took a plan that scans on purpose.
Such a scan is no longer reported as a `Surprise`.

## Test
`CheapQueriesTest.aJoinWithoutItsIndexDoesNotScanForEachRow` and `IndexUpkeepTest.aViewThatCostsTooMuchWithoutAnIndexWaitsForIt`. The shrunk run of `AgreementTest` takes the table on small graphs.

## Cost
A table takes 8 bytes a vertex while its advance lasts, and views don't share one. A view that must wait for an index first spends its whole limit of work, up to twice. Speed was not measured.
