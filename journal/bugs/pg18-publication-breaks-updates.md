# On PostgreSQL 18 the follower made the application's writes fail

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

Once a table with `REPLICA IDENTITY FULL` and a generated column was published, every `UPDATE` and `DELETE` on it was refused.

## Cause

From 18 on, a replica identity may not hold an unpublished generated column.

## Fix

The publication is made with `publish_generated_columns = stored`. A virtual column can't be published, so such a table is left out.

## Test

`FollowGeneratedTest`, which needs `POSTGRES_18_BIN`.

## Cost

Stored generated columns cross the stream, and are ignored. A publication that 0.3.0 made is mended by `--recopy`.
