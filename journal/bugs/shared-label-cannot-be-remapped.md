# Two followers that shared a label couldn't follow the advice to remap it

## Who found it

The tester of the follower's fixes, a model.

## How it showed

After an upgrade both stopped, and `--recopy --mapping` with another label was refused with the same words.

## Cause

[The check for shared labels](two-followers-share-a-label.md) also covered the old labels that a new copy empties. No release had this.

## Fix

A new copy leaves alone an old label that another follower has.

## Test

`FollowEdgesTest.aFollowerCanGiveUpALabelThatItShares`.

## Cost

None.
