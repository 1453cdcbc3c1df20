# A change of replica identity changed the vertices' ids

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

After `REPLICA IDENTITY USING INDEX` and a restart, updates made second vertices and deletes removed nothing.

## Cause

Each start took the key from the present catalog, and no fact held the one that the copy used.

## Fix

The columns of the key in use are a fact, and the catalog's digest covers `pg_index`. A table keyed by an index must also say so in the stream.

## Test

`FollowSchemaTest.soDoesAChangeOfKeyOrOfSchemaName`.

## Cost

A bookmark of 0.3.0 takes the key as it is at the upgrade.
