# An empty `int2vector` stopped the follower

## Who found it

The tester of the clients and connectors, a model, by reading.

## How it showed

The follower died at each start on a column of type `int2vector` whose value was empty.

## Cause

The catalog calls such a type an array, but its text has no braces, and the reader of arrays skipped the first character of an empty text.

## Fix

Text that doesn't begin with a brace stays text, as a vector with elements already did.

## Test

`FollowTest.valuesAreTheSameFromTheCopyAndFromTheStream`.

## Cost

None.
