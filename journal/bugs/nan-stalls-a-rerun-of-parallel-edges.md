# A few NaNs stalled the rerun of many parallel edges

## Who found it
The tester of the connectors' fixes, a model. No release had this.

## How it showed
100,000 parallel edges had one NaN in each 1,000. Loading them again had not ended after 100 s.

## Cause
A guard finds a NaN equal to nothing, so each batch with one asked a query, which goes through all edges between the ends.

## Fix
Past a pair's first thousand rows, its stored NaNs are read once. A row whose NaNs are among them is compared by a guard on its other values. Any other row still goes to the query, so nothing passes uncompared.
That leaves the old cost for a grown file's new rows with a NaN, and for a pair with more NaNs than one answer holds.

## Test
`ImportRerunTest.aNaNAmongManyParallelEdgesIsComparedToo` checks the answers, which were right before too. `aNaNInEveryBatchOfParallelEdgesDoesNotTakeAQueryForEach` counts the queries, and fails without the fix. The tester's rerun of 150,000 rows took 12 s in one run.

## Cost
None.
