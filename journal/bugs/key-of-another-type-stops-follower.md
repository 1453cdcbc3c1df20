# A foreign key from a timestamp to a date stopped every copy

## Who found it

The tester of the clients and connectors, a model.

## How it showed

The copy said that a foreign key did not hold, and `--recopy` said the same.

## Cause

An id is a key's text, and the two types spell one value differently.

## Fix

The default mapping gives a note and no edge for a key between different kinds of date. For a range, or a float that another type refers to, it first looks whether all references are spelt alike.

## Test

`FollowEdgesTest.aKeyOfAnotherKindOfTimeGivesNoEdge`. Ranges and floats have no test.

## Cost

One more scan of such tables for a default mapping; not measured.
