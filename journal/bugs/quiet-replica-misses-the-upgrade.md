# On a quiet cluster, a replica never heard that the upgrade was over

## Who found it

The tester of the operator's tools, a model.

## How it showed

After an upgrade from 0.3.0, a replica answered a guard with `a < b` on vertices with `overloaded` at every retry, until some other commit landed.

## Cause

The level rises in an entry that makes no revision, so no block carries it. The replica refused by its own level, so the commit never made one.

## Fix

That refusal asks the cluster for an empty commit, whose block has the level. A quiet replica's status still shows the old level until the next commit.

## Test

`CommitEncoderTest.aGuardThatTheLogWouldMisjudgeWaitsForItsLevel`

## Cost

Empty revisions while such commits wait for an upgrade.
