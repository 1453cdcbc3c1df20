# The follower went on after PostgreSQL was restored

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

It stopped at first. Started again after more writes, it said "The graph is ready", with 200 rows too many and 200 missing.

## Cause

As for [a failover](failover-followed-on.md), and nothing remembered the first stop.

## Fix

The same.

## Test

`FollowHistoryTest`, and `FollowSchemaTest.aStopOutlastsItsCause`.

## Cost

The same.
