# A rerun ignored its option for edges

## Who found it
The tester of import, `update` and the follower, a model.

## How it showed
A run with `--overwrite-edges` after one with `--add-edges` added all the remaining rows. The other way round, the overwritten rows were never added.

## Cause
The job kept only the tag of added edges, which overrode the option.

## Fix
The job keeps the option. A run goes on with another only if the first had none, and else it is refused.

## Test
`ImportRerunTest.aRunGoesOnOnlyWithTheSameOptionForEdges`.

## Cost
A rerun with no option no longer goes on adding edges.
