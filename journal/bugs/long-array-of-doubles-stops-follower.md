# A long array of doubles stops the follower

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

Two million short numbers, 8 MB as JSON, stopped it and every new copy.

## Cause

A value is cut by its size as JSON, but a stored double takes about 9 bytes.

## Fix

**None; it is still a known issue.** To try: cut by the larger of the two sizes.

## Test

`testing/known-issues/connectors/long-array-of-doubles-stops-follower.js` shows it.

## Cost

None.
