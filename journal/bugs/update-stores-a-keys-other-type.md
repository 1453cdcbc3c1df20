# `abreast update` stored 71.0 where one commit stores 71

## Who found it
A tester of the fixes to `update`, a model.

## How it showed
`MATCH (b:Box) MERGE (:Size {cm: b.width}) MERGE (:Size {cm: b.height})`, with whole widths and float heights, gave some sizes the other type.

## Cause
Two `MERGE`s by the same keys were taken to commute. But equal keys need not be the same, and the first row decides which is stored.

## Fix
`KeyNumbers` follows each key to its literals, parameters and stored properties, and asks the graph whether none is a float, or else whether all are. Otherwise the two overlap, and the statement is refused with the form that works. The same goes for one `MERGE` whose rows would change their order.

## Test
`BulkStatementTest.twoMergesNeedKeysWithNumbersOfOneType` and `aKeyThatMayBeEitherTypeIsRefused`, where ten cases failed before.

## Cost
One more pass over a label for each property that a key reads. Keys that are computed as floats are refused, though only 0.0 beside -0.0 could differ there.
