# A follower went on with another's rows under a label that they had shared

## Who found it

The second tester of the follower's fixes, a model.

## How it showed

Once one follower had given up the label, the other said "The graph is ready".

## Cause

[Giving up a label](shared-label-cannot-be-remapped.md) left the other's bookmark as it was.

## Fix

It now puts a stop there, so the other needs `--recopy`.

## Test

`FollowEdgesTest.aFollowerCanGiveUpALabelThatItShares`.

## Cost

None.
