# A sharer's rows outlasted the upgrade through another release

## Who found it

The tester of the connectors, a model. [An earlier entry](changelog-hides-an-ended-sharer.md) had left it open.

## How it showed

Two followers shared a label under 0.3.0. One ended, and the other ran under 0.7.0 and then under this release, where it went on with the foreign rows.

## Cause

Only a bookmark that 0.3.0 had moved last was audited, and nothing recorded which release had made a copy.

## Fix

A bookmark that this release has moved has [counts of rows](truncate-deletes-your-own-data.md). Any other copy gets one audit of all rows, which also finds cut values and old stand-ins.

It is true that nothing tells a sharer's vertex from the user's own. But that only rules out deciding without the user. The follower stops at a surplus, and the user either makes a new copy or says that the vertices are theirs.

## Test

`FollowEdgesTest.aCopyOfAnEarlierReleaseIsComparedOnce`.

## Cost

The first start after the upgrade reads every table and its copy. A user with vertices of their own under a mapped label must confirm that once.
