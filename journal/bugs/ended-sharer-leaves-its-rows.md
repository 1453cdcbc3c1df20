# A follower went on with the rows of one that had ended

## Who found it

The third tester of the follower's fixes, a model.

## How it showed

Two followers of 0.3.0 shared a label. Once the vertex of one was deleted, as the stop advised, the other said "The graph is ready" with foreign rows.

## Cause

The stop for a shared label was not kept, though deleting that vertex removes its cause.

## Fix

It is kept, and says that a new copy is needed.

## Test

`FollowEdgesTest.aFollowerCanGiveUpALabelThatItShares`.

## Cost

A follower whose labels an ended one of 0.3.0 also names needs `--recopy` after the upgrade.
