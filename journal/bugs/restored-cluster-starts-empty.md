# A restored cluster came up ready and empty

## Who found it
The tester of replication and storage, a model.

## How it showed
The first voter lost its disk before either other had copied the graph. All three were then ready, under the restored id, with no data. With
a damaged checkpoint, the first deleted the only copy.

## Cause
The empty voters count as whole from the founding, so only one voter of three seemed lost.

## Fix
Nobody is admitted, and no floor is lowered, if the cluster has an id and every log is empty. Leaving the empty voters not whole until they
have copied was rejected: two of three would then look lost in every ordinary restore.

## Test
`testing/spec/minority.pml` with `TRUSTS_EMPTY_LOGS`, and `FoundingLossTest`. The tests with played voters used to give an empty cluster an
id, which no real one has.

## Cost
None.
