# Two padded keys became one vertex

## Who found it

The tester of the clients and connectors, a model.

## How it showed

Two `char(n)` keys that differed only in a space before a final line feed had one id.

## Cause

In the pattern that strips the padding, `$` also matches before a last line feed.

## Fix

It matches only at the very end.

## Test

`FollowTest.onlyTheSpacesAtAKeysEndArePadding`

## Cost

Such a key gets another id, so a copy that has one needs `--recopy`.
