# Swapping two schemas went unseen

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

After two `ALTER SCHEMA ... RENAME`, the graph kept the old table's rows and got none of the new one's.

## Cause

The digest that says when to read the facts again left out `pg_namespace`.

## Fix

It takes that in.

## Test

`FollowSchemaTest.soDoesAChangeOfKeyOrOfSchemaName`.

## Cost

Not measured by itself.
