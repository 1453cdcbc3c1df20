# An update computed other values from keys that are equal numbers

## Who found it
A tester, a model, whose part was the recent fixes to the core. Release 0.9.0 has the bug.

## How it showed
Two merges of one label had the same `ON CREATE SET s.half = key / 2`. One met the key 71 and the other 71.0. The update stored 35.5 where one commit stores 35.

## Cause
The check let such merges change places, since it took any function of a key to agree for equal keys.

## Fix
There, `ON CREATE` may only copy a key, or pass it to a function that takes only texts. The first try trusted a vertex's `id`, but a merge takes 71.0 for the id 71 too.
The key itself, or a copy of it, could still get the other type, so the command asks the graph whether the keys mix integers with floats. It left out `id`, until the tester of the tools, a model, had `ON CREATE` copy one. An `id` that is copied now counts.

## Test
`BulkStatementTest.mergesThatBatchesWouldChangeAreRefused` and `anIdThatIsCopiedNeedsNumbersOfOneTypeToo`.
`testing/known-issues/queries/update-refuses-sound-statements.js` shows a sound statement that is refused.

## Cost
Two merges of one label that compute anything else from a key, such as `'City ' + key`, are refused even if all its values have one type.
