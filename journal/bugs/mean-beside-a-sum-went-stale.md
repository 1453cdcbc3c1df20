# A mean went stale if another panel summed the same rows

## Who found it
The tester of the planner's shortcuts, a model, by reading the code of 0.11.1.

## How it showed
Two panels differed only in `sum` and `avg`, beside the front of a `collect()`. Rows that added nothing to the sum changed the mean, and its member was pushed as unchanged.

## Cause
Both views took one shared part, and had leeway in it. Whether a change of the part is a mere move depends on how a view reads the column: a sum ignores how many numbers there are, and a mean does not.
`RangeIndex` worked that out once, by its first view, for all of them.

## Fix
A part has one `RangeIndex` for each way of reading its columns. The kinds are a field of the index, so no view is judged by another's.

## Test
`NeighboursTest.totalsThatShareAPart`. The tests' views used to have an index each, so no test could see this. They can now share them, as on a node.

## Cost
A changed part is compared with its last result once for each way of reading it.
