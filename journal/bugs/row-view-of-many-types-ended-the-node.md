# A row view over many edge types ran a node out of heap

## Who found it
The tester of row views, a model, before any release had them. It ran the operators' tests of work with row views turned on.

## How it showed
One watched query that started from 251 ids, and followed an edge of any of 40,000 types either way, ended a node with 1 GiB of heap. 0.9.3 answers it in two seconds.

## Cause
A row view watches each list of its drivers: one for each source, type and direction, which came to 20 million. It compared its state with its limit only after it had made them all.

## Fix
A hop over more than eight types is left to the operators, which watch all of a vertex's edges at once. And a row view now hands over before it makes more watches on its sources than its state has room for.

## Test
`RowViewTest.aHopOverManyTypesHoldsNoWatchForEachOfThem`. No test shows the earlier hand-over by itself.
