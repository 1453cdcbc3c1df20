# A follower started against a migrated clone stopped the real one

## Who found it

The second tester of the follower's fixes, a model.

## How it showed

It found a dropped column there, and kept that stop in the bookmark.

## Cause

The catalog is checked before the slot. No release had this.

## Fix

A stop is kept only if the database has the follower's slot. Since release 0.9.2 it is not kept either if the slot's stream begins with another transaction than the graph's last, which each start finds again.
A clone that has the slot and the graph's last transaction can't be told from a failover, and still stops it.

## Test

`FollowSchemaTest.aDatabaseWithoutTheSlotIsNotTheOneThatAStopIsKeptFor` and `FollowHistoryTest.aMigrationInACloneWithTheSlotLeavesNoStopForTheRealDatabase`.
`testing/known-issues/connectors/follower-at-a-clone-stops-the-real-one.js` shows what is left.

## Cost

None.
