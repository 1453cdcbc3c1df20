# Views whose label had grown were taken for cheap after a purge

## Who found it
The tester of an earlier fix, a model.

## How it showed
400,000 vertices were deleted and as many trucks came. One bulk write then had 500 searches start over, which took 35 s.

## Cause
The cost of starting over was scaled by the net growth of the whole graph.

## Fix
It is scaled by the growth of the labels and edge types that the view's plan reads, if that is more.

A count of all elements ever added was rejected: under steady turnover every old view would look dear, and none would start over in a flood.
Turnover within one label or type, as when one hub's edges are replaced by another's, is still not seen.

## Test
`FloodTest.norAreTheyIfOtherDataWentMeanwhile`.

## Cost
A small object for each view. Not measured.
