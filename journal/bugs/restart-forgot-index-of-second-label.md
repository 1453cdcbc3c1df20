# A restarted node was ready without its index for a second label

## Who found it
The tester of what apply depends on, a model.

## How it showed
A node that had two large indexes was ready again with one.

## Cause
`KnownIndexes` saved the name as messages show it, `:Urgent`, and no property has that name.

## Fix
It saves the stored name.

## Test
`KnownIndexesTest.aNodeBuildsTheLargeIndexesThatItHadBeforeItIsReady`.

## Cost
None. A note that 0.9.0 wrote still has the wrong name, so the first start after the upgrade leaves that index to its queries.
