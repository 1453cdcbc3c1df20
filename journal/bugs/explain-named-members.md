# An explain of 20 KB built 900 MB

## Who found it
The tester of staying up, a model.

## How it showed
An explain with 1,000 members, which named a query with a parameter of 900 KB, killed a node with a heap of 512 MiB.

## Cause
Each plan shows its parameters, and all plans were built before the answer was charged.

## Fix
Each plan is charged as it is made, and the explain stops with `too_large` at the limit of a message.

## Test
`HeapAccountTest`, scene `WIDE_EXPLAIN`.

## Cost
None known.
