# Infinity equalled a real date

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

`infinity` equalled 9999-12-31, and sorted before that day's last microsecond.

## Cause

It was mapped into the range of real values.

## Fix

The infinities are now in the years 99999 and -99999. Real dates outside the years 1 to 9999 stay text, so none can meet them. Text was rejected, since `WHERE ends > now` would pass over such rows. The years fit a JavaScript `Date`, and leave room for arithmetic.

## Test

`FollowTest.valuesAreTheSameFromTheCopyAndFromTheStream`.

## Cost

Rows that an earlier release copied keep the old years until they change, or until a new copy.
