# A long array of doubles stops the follower

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

Two million short numbers, 8 MB as JSON, stopped it and every new copy.

## Cause

A value is cut by its size as JSON, but a stored double takes about 9 bytes.

## Fix

It is cut by the larger of the two sizes. By reading, no other type is stored in much more than its JSON.

## Test

`FollowTest.anArrayOfDoublesIsShortenedByItsStoredSize`

## Cost

An array of over about 1.86 million doubles is cut, with a warning.
