# A follower went on with another's rows

## Who found it

The tester of a fix to the follower, a model.

## How it showed

Two followers shared a label under 0.3.0. Once the other's vertex was deleted, the first said that the graph was ready.

## Cause

Only that vertex showed the sharing, and a refusal under `--recopy` was not kept.

## Fix

That refusal is kept. And a bookmark of 0.3.0 gets [an audit](partition-rows-unseen.md) of all tables, in which each row of PostgreSQL must be in the graph with its values. Further vertices pass, since nothing tells them from the user's own. A bookmark that 0.4.0 has moved gets no audit.

## Test

`FollowEdgesTest.aSharedLabelIsNotForgottenWithTheOtherFollower`.

## Cost

The first start after 0.3.0 reads every table and its copy before it follows.
