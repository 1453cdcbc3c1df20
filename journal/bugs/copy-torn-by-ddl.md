# A migration was half in the first copy

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

An enum value was renamed, or a partition attached, during the copy. The graph had both names, and the follower stopped only afterwards.

## Cause

PostgreSQL takes both from its present catalog, even in a snapshot, and the first check came after the copy's commit.

## Fix

The catalog is checked before the copy's last commit. If a change would stop the follower, the copy starts again.

## Test

`FollowLinkTest.aMigrationDuringTheCopyIsNeverHalfInIt`.

## Cost

One check for each copy.
